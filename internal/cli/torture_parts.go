package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/history/load"
	"github.com/realmfs/realmfs/internal/lab/supervisor"
)

// sharedRecord is the descriptor at which a part of a load finds the record.
const sharedRecord = 3

// runLoad runs a load whose parts are runs of "realmfs torture part".
func runLoad(ctx context.Context, config load.Config) error {
	config.StartPart = func(ctx context.Context, part load.Part) (func() error, error) {
		args := []string{"torture", "part", "--workload", part.Workload, "--on", part.Mount,
			"--seed", strconv.FormatUint(config.Seed, 10), "--render-node", config.RenderNode}
		for _, m := range config.Mounts {
			args = append(args, m.Name+"="+m.Dir)
		}
		cmd := exec.Command("/proc/self/exe", args...)
		cmd.Args[0], cmd.Stderr, cmd.ExtraFiles = "realmfs", os.Stderr, []*os.File{config.Recorder.Share()}
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C reaches it only through us.
		// It stops at the end of its input, and so also if this process is killed.
		input, err := cmd.StdinPipe()
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { input.Close() })
		return cmd.Wait, cmd.Start()
	}
	return load.Run(ctx, config)
}

func newTorturePart() *cobra.Command {
	config := load.Config{Supervisor: supervisor.Requests{}, Keeper: supervisor.Requests{}}
	var part load.Part
	cmd := &cobra.Command{
		Use: "part", Hidden: true, Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			go func() {
				_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // However it ends, the load has stopped.
				cancel()
			}()
			config.Mounts, config.Recorder = namedMounts(args), history.Join(os.NewFile(sharedRecord, "the record"))
			return errors.Join(load.RunPart(ctx, config, part), config.Recorder.Close())
		},
	}
	cmd.Flags().StringVar(&part.Workload, "workload", "", "which of them")
	cmd.Flags().StringVar(&part.Mount, "on", "", "the name of its mount")
	cmd.Flags().Uint64Var(&config.Seed, "seed", 1, "that of the load")
	cmd.Flags().StringVar(&config.RenderNode, "render-node", "", "that of the load")
	return cmd
}
