# A take's directories get their parent's group and ACL, and never wider rights.
# fresh NAME OWNER MODE: makes a shot.
fresh() { shot=$A/$1 && mkdir "$shot" && chown "$2" "$shot" && chmod "$3" "$shot"; }
submit() { as "$1" realmfs take begin "$shot" t1 --frames 1 --output 'render/left/b.#' >/dev/null; }
has() { for dir in .takes render render/left; do is "$1" stat -c '%u:%g %a' "$shot/$dir"; done; }
may_write() { as "$1" touch "$shot/render/left/by-$1"; }

fresh listed 0:1500 2750
setfacl -m u:1501:rwx,u:1503:rwx "$shot"
submit 1501:1500
is "$(getfacl -cp "$shot")" getfacl -cp "$shot/render/left"
fails 'Permission denied' may_write 1502:1500
may_write 1503

fresh no-setgid 0:1500 775
submit 1501:1500
has '1501:1500 775'

fresh other-group 1501:1500 775
submit 1501
has '1501:1501 755'

fresh inherited 0:1500 770
setfacl -m u:1501:rwx,d:u:1501:rwx,d:u:1503:rwx,d:g::rwx,d:o::-,u:1503:rwx "$shot"
submit 1501
may_write 1503
fails 'Permission denied' as 1504:1501 ls "$shot/render"

fresh narrow-default 0:1500 2775
setfacl -m d:g::r-x "$shot"
submit 1501:1500
has '1501:1500 2755'

# Root makes them again for their parent's owner, and only where the take's author could.
fresh hers 1501:1501 755
submit 1501
rm -r "$shot/render"
realmfs pin --take "$shot@t1" -- true
has '1501:1501 755'
rmdir "$shot/render/left"
chown 0:0 "$shot/render"
exits 125 'may not write there' realmfs pin --take "$shot@t1" -- true
is '' ls "$shot/render"
