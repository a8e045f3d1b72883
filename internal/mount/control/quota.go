package control

import "github.com/realmfs/realmfs/client"

const (
	opSetQuota    operation = "set-quota"
	opQuotas      operation = "quotas"
	opQuotasBelow operation = "quotas-below"

	// quotaBytes bounds a quota in a message, without its path.
	quotaBytes = 200
)

type quota struct {
	client.Quota
	Path []byte
}

func serveQuotas(in message, out *message, dir Keeper) (err error) {
	var quotas []client.Quota
	switch in.Operation {
	case opSetQuota:
		return dir.SetQuota(in.Quota.Bytes, in.Quota.Files)
	case opQuotas:
		quotas, out.More, err = dir.QuotasAbove(in.Quota.Dir)
	default:
		quotas, out.More, err = dir.QuotasBelow(in.Quota.Dir)
	}
	size := 0
	for _, q := range quotas {
		path := []byte(q.Path[:min(len(q.Path), maxPath)])
		if size += quotaBytes + len(path); size > chunkSize {
			out.More = true
			break
		}
		out.Quotas = append(out.Quotas, quota{q, path})
	}
	return err
}

// SetQuota is client.Client.SetQuota, for root.
func SetQuota(dir string, bytes, files uint64) error {
	_, err := call(dir, message{Operation: opSetQuota, Quota: client.Quota{Bytes: bytes, Files: files}})
	return err
}

// Quotas is client.Client.Quotas.
func Quotas(dir string) ([]client.Quota, error) { return fetchQuotas(dir, opQuotas) }

// QuotasBelow is client.Client.QuotasBelow, with all of its pages.
func QuotasBelow(dir string) ([]client.Quota, error) { return fetchQuotas(dir, opQuotasBelow) }

func fetchQuotas(dir string, op operation) (all []client.Quota, _ error) {
	for in := (message{Operation: op}); ; {
		out, err := call(dir, in)
		for _, q := range out.Quotas {
			q.Quota.Path = string(q.Path)
			all, in.Quota.Dir = append(all, q.Quota), q.Dir
		}
		if err != nil || !out.More {
			return all, err
		}
	}
}
