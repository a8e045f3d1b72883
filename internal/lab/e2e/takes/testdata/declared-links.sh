# A declaration is a user's file. It puts nothing of hers in the place of other people's software.
mkdir -p "$A"/software/{bin,v1,v2}
for dir in bin v1 v2; do echo "$dir" >"$A/software/$dir/tool"; done
ln -s v1 "$A/software/current"
chown 1501:1500 "$shot"
chmod 2775 "$shot"
as 1501:1500 sh -c "mkdir $shot/scene && echo hers >$shot/scene/tool"
her_take() { as 1501:1500 realmfs take begin "$shot" "$1" --frames 1 --output "$1/b.#" "${@:2}" >/dev/null; }
edit() { as 1501:1500 sh -c 'text=$(jq "$1" "$0") && echo "$text" >"$0"' "$shot/.takes/$1" "$2"; }
sees() { as "$1" realmfs pin --take "$there@$2" -- cat "$B/software/$3/tool"; }

# A true link keeps its target for everybody, also in a fix, and beside inputs that are all snapshots.
mkdir "$A/software/v1/.snap/released"
her_take true --input "$A/software/current"
her_take named --input "$A/software/current@released"
ln -sfn v2 "$A/software/current"
as 1502:1500 realmfs take begin "$shot" fix --fixes true --frames 1
for take in fix named; do
  is v1 sees 0 $take current
  is v1 sees 1503:1500 $take current
done

for name in bin current; do
  her_take "false-$name" --input "$A/software" --input "$shot/scene"
  edit "false-$name" '.links = [{path: "../software/'$name'", target: "../shot/scene"}]'
  exits 125 'is not the link' sees 0 "false-$name" $name
  exits 125 'is not the link' sees 1502:1500 "false-$name" $name
  exits 2 'is not the link' realmfs take begin "$shot" laundered --fixes "false-$name" --frames 1
done
edit named '.links[0].target = "../shot/scene"'
exits 125 'is not the link' sees 0 named current

# Her shot lies beside the software, and is not what has replaced that.
echo hers >"$shot/tool"
her_take beside --input "$shot"
edit beside '.inputs[0].path = "../software"'
exits 125 'has been moved or replaced' sees 0 beside .

# An input is not followed to another directory of its snapshot.
mkdir "$A/.snap/all"
her_take swapped --input "$shot/scene@all"
as 1501:1500 sh -c "mv $shot/scene $shot/scene.old && ln -s ../software/bin $shot/scene"
exits 125 'a symbolic link has taken its place' realmfs pin --take "$there@swapped" -- true

edit swapped '.inputs[0].sequence = "0"'
exits 125 'not a sound declaration' realmfs pin --take "$there@swapped" -- true
