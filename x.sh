#!/bin/bash
# each argument: BINARY:KNOBS
[ -f /dev/shm/coldrand ] || head -c 600M /dev/urandom > /dev/shm/coldrand
for v in "$@"; do bin=$PWD/${v%:*}; d=$PWD/cl
X=${v#*:} REALMFS_READ_LEASES=1 $bin up --dir $d --mounts 2 --detach >/dev/null || exit
for i in 1 2 3; do dd if=/dev/shm/coldrand of=$d/mnt/0/s$i bs=1M count=120 skip=${i}00 status=none; done
dd if=/dev/shm/coldrand of=$d/mnt/0/f bs=1M status=none; sleep 1
echo -n "$v"; for f in s1 s2 s3 f f; do a=$(date +%s%N); dd if=$d/mnt/1/$f of=/dev/null bs=1M status=none; echo -n " $((($(date +%s%N)-a)/1000000))"; done; cmp $d/mnt/1/f /dev/shm/coldrand; echo
$bin down --dir $d >/dev/null; rm -rf --one-file-system $d; done
