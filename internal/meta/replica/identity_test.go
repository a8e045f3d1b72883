package replica

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/process/durable"
)

func TestACrewRemembersItsFirstFormatAndShutsOutThatRelease(t *testing.T) {
	const dir = "/data/meta/" + dataDir
	bubble(t, 3, 2, func(c *cluster) {
		c.up()
		c.commit(0, "old")
		c.crash(c.all()...)
		for _, disk := range c.disks {
			data, _ := readFile(disk, dir+"/"+identityFile)
			data = append(binary.BigEndian.AppendUint32(nil, 5), data[4:len(data)-4]...)
			if err := durable.WriteFile(disk, dir, identityFile, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))); err != nil {
				c.t.Fatal(err)
			}
		}
		c.up()
		for m := range c.all() {
			if data, _ := readFile(c.copyDisk(m), dir+"/"+identityFile); binary.BigEndian.Uint32(data) != Format {
				c.t.Errorf("the old release could still open the disk of %s", c.names[m])
			}
			c.replaceDisk(m, nil)
			c.verify(c.all()...)
			if origin := c.node(m).Group(0).Origin(); origin != level.Disk5 {
				c.t.Errorf("%s was refilled by the rules of level %d", c.names[m], origin)
			}
		}
	})
}
