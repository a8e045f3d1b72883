# A snapshot's name that several ancestors have is refused, with the candidates.
cd "$A"
mkdir -p sq12/{sh010,sh020}
echo good >sq12/sh010/comp.nk
mkdir sq12/.snap/approved
echo bad >sq12/sh010/comp.nk
rmdir sq12/sh020
mkdir sq12/sh020 .snap/approved
near=_approved_$(stat -c %i sq12)

fails "$near, taken of $A/sq12 by" realmfs snapshot frames sq12/sh010 approved
fails "_approved_$(stat -c %i .), taken of $A by" realmfs snapshot diff sq12/sh010 approved
fails ambiguous realmfs snapshot rollback sq12/sh010/comp.nk approved --yes
fails ambiguous realmfs snapshot clone sq12/sh010 approved copy
realmfs snapshot diff sq12 approved # It has one of its own.
realmfs snapshot rollback sq12/sh010 "$near" --yes
is good cat sq12/sh010/comp.nk

# Only the upper snapshot holds this directory, but the nearer one has its path.
fails "what had its path then in $near" realmfs snapshot rollback sq12/sh020 approved --yes
realmfs snapshot rollback sq12/sh020 "$near" --yes

rmdir .snap/approved
[[ $(realmfs snapshot diff sq12/sh010 approved 2>&1) == "Using the snapshot approved of $A/sq12."* ]]
