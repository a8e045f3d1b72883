#!/bin/bash
P=$PWD/realmfs; D=$PWD/c; K=/tmp/erasure/knobs; mkdir -p $K; rm -f $K/*
r() { $P "$@" --dir $D; }
r up --detach --stores 14 --mounts 2 >/dev/null; M=$D/mnt
head -c 16M /dev/urandom >noise
for d in 0 1 2 3 4 5 6 7; do mkdir -p $M/0/cold/$d; (for i in $(seq ${N:-100}); do head -c $((1000000 + RANDOM * 427)) noise >$M/0/cold/$d/$i; done) & done; wait
echo filled $SECONDS
ds() { awk '$3 ~ /^vd[a-z]$/ {r+=$6;w+=$10;d+=$17} END{print int(r/2048), int(w/2048), int(d/2048)}' /proc/diskstats; }
ph() { on=$1; shift; rm -f $K/*; for k; do touch $K/$k; done
 c0=$(r erasure status --json | jq .coded_bytes); read a b c < <(ds)
 [ $on = on ] && r erasure enable --after 12s >/dev/null
 o=$($P bench $M/0 $M/1 --duration 8s --warmup 0s --assets 8 --held 8 --frames 4 | grep -m1 -E '^ *save ' | awk '{print $5,$6,$8}')
 r erasure disable >/dev/null; read x y z < <(ds)
 echo "$on $*: $o coded $(( ($(r erasure status --json | jq .coded_bytes)-c0)>>20 )) r $((x-a)) w $((y-b)) d $((z-c)) t$SECONDS"; rm -f $K/*; sleep 4; }
ph off; ph on serial; ph off nocompact noremove; ph on serial nocompact noremove; ph on nocompact noremove; ph on
r down >/dev/null; rm -rf $D
