package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/provision"
)

// folder is a cluster's folder, held against any other `berth dev`.
type folder struct {
	dir  string
	lock *os.File
}

// lockFolder makes dir if need be. The kernel drops the lock however this process ends.
func lockFolder(dir string) (*folder, error) {
	if err := checkManifestIsOurs(filepath.Join(dir, provision.ManifestFile)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	f := &folder{dir: dir, lock: lock}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = fmt.Errorf("a cluster is already running in %s: stop it, or choose another --dir and --port", dir)
	} else if err == nil {
		err = f.removeManifest() // left by a run that was killed
	}
	if err != nil {
		return nil, errors.Join(err, unlockFile(lock))
	}
	return f, nil
}

// checkManifestIsOurs refuses a folder whose manifest `berth dev` did not write, since it would delete that file.
func checkManifestIsOurs(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if manifest, err := provision.ReadManifest(path); err != nil || manifest.Control == "" {
		return fmt.Errorf("%s was not written by `berth dev`, and has been left as it is: choose another --dir", path)
	}
	return nil
}

func (f *folder) unlock() error { return errors.Join(f.removeManifest(), unlockFile(f.lock)) }

func (f *folder) removeManifest() error {
	return os.RemoveAll(filepath.Join(f.dir, provision.ManifestFile))
}

func (f *folder) nodes() string          { return filepath.Join(f.dir, "nodes") }
func (f *folder) ca() string             { return filepath.Join(f.nodes(), provision.CAFile) }
func (f *folder) log(name string) string { return filepath.Join(f.dir, "logs", name+".log") }

func (f *folder) version(host string) string { return filepath.Join(f.dir, host+".version") }

func (f *folder) markLost(dc string) error {
	return os.MkdirAll(filepath.Join(f.dir, "lost", dc), 0o700)
}

func (f *folder) unmarkLost(dc string) error { return os.Remove(filepath.Join(f.dir, "lost", dc)) }

func (f *folder) isLost(dc string) bool {
	_, err := os.Stat(filepath.Join(f.dir, "lost", dc))
	return err == nil
}

// saved returns the cluster that the folder holds, or nil if it holds none yet.
func (f *folder) saved() (*cluster.Cluster, error) {
	if _, err := os.Stat(f.nodes()); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	config, err := cluster.LoadConfig(provision.ConfigPath(f.nodes(), datacenters[0]+"-node-1"))
	if err != nil {
		return nil, err
	}
	return &config.Cluster, nil
}

// create founds the cluster, in the same steps as an operator would. It happens wholly or not at all.
func (f *folder) create(ctx context.Context, binary string, l *layout) error {
	return provision.Atomically(f.nodes(), func(draft string) error {
		if err := errors.Join(provision.WriteIdentities(draft, l.cluster), l.writeConfigs(draft)); err != nil {
			return err
		}
		var formatting errgroup.Group
		for _, node := range l.cluster.Nodes() {
			name := l.cluster.Node(node).Name
			format := command{
				binary: binary,
				args:   []string{"node", "--config", provision.ConfigPath(draft, name), "--create"},
				env:    environment(len(l.cluster.Nodes())),
				log:    f.log(name),
			}
			formatting.Go(func() error {
				if err := format.run(ctx); err != nil {
					return fmt.Errorf("formatting %s: %w", name, err)
				}
				return nil
			})
		}
		return formatting.Wait()
	})
}

// copyDisk replaces the folder to with a copy of from, which nothing may be writing to.
// Pebble never rewrites a finished table, and discards an unfinished one, so tables are only linked.
func copyDisk(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return provision.Atomically(to, func(draft string) error {
		return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
			source, target := filepath.Join(from, name), filepath.Join(draft, name)
			switch {
			case err != nil:
				return err
			case entry.IsDir():
				return os.MkdirAll(target, 0o700)
			case filepath.Ext(name) == ".sst", filepath.Ext(name) == ".blob":
				return os.Link(source, target)
			default:
				return copyFile(target, source)
			}
		})
	})
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
