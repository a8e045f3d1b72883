package cli

import (
	"context"
	"fmt"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/sessionfile"
)

// recordSessions must precede the connection. A mount works without the record.
func (m *mounter) recordSessions() {
	file, err := sessionfile.Create(m.config.Dir)
	if m.warnIfUnrecorded(err); err == nil {
		m.recordSessionsIn(file)
	}
}

func (m *mounter) recordSessionsIn(file *sessionfile.File) {
	m.sessions, m.connect.OnSession = file, func(key client.SessionKey) { m.warnIfUnrecorded(file.Save(key)) }
	m.config.Launch.SessionFile, m.config.Launch.SessionDescriptor = file.Place()
}

func (m *mounter) warnIfUnrecorded(err error) {
	if err != nil {
		m.config.Log.Warn("cannot record the session, so if this mount is killed, its files stay busy for 30 s", "error", err)
	}
}

// endDeadSessions frees the files that earlier mounts of the directory were writing when they died.
func (m *mounter) endDeadSessions(ctx context.Context, c *client.Client) {
	if m.sessions == nil {
		return
	}
	m.sessions.EndEarlier(ctx, func(ctx context.Context, key client.SessionKey) {
		m.config.Log.Info("ending the session of a dead mount", "session", key.Session, "error", c.EndDeadSession(ctx, key))
	})
}

// disconnect commits what it can in a short time, and ends the session.
func (m *mounter) disconnect(ctx context.Context) error {
	if c := m.connected.Load(); c != nil {
		closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopLimit)
		defer cancel()
		if err := c.CloseWithin(closing, lastFlush); err != nil {
			return fmt.Errorf("writes that were not yet confirmed may be lost: %w", err)
		}
	}
	if m.sessions != nil {
		m.sessions.Remove()
	}
	return nil
}
