mkdir -p "$A/shot/render"
cd "$A/shot"
echo good >scene
mkdir .snap/approved .snap/later

fails 'no such file or directory on either side' realmfs snapshot diff rendr approved
fails 'no such file or directory on either side' realmfs snapshot diff rendr approved later --json
is 'No changes.' realmfs snapshot diff scene approved
rm scene
is 'No changes.' realmfs snapshot diff scene approved later
is $'removed   scene\n1 removed.' realmfs snapshot diff scene approved
