# The module in deploy/python, as pip installs it. pip builds in its source, so it gets a copy.
here=$(dirname "${BASH_SOURCE[0]}")
cp -r "$here/../../../../../deploy/python" "$T/source"
/usr/bin/python3 -m pip install --quiet --no-index --no-build-isolation --target "$T/site" "$T/source"
[[ -e $T/site/realmfs/py.typed ]]
PYTHONPATH=$T/site /usr/bin/python3 "$here/pipeline.py" "$shot" "$A/assets"
