# Needs: fio
# Each job verifies its own writes, and then the other mount verifies them.
job() {
  fio --name="$1" --directory="$A" --size=12m --verify=crc32c --verify_fatal=1 --output="$T/out" "${@:2}"
  fio --name="$1" --directory="$B" --size=12m --verify=crc32c --verify_fatal=1 --output="$T/out" "${@:2}" --verify_only
}
job stream --rw=write --bs=3m
job patches --rw=randwrite --bsrange=4k-128k --numjobs=2 --fsync=50
job direct --rw=randwrite --bs=64k --direct=1 --ioengine=pvsync
job mapped --rw=randwrite --bs=16k --ioengine=mmap
