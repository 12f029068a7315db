package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"berth.dev/berth/internal/wire"
)

const (
	etcdStartTime = 60 * time.Second
	// One connection's reader would be the caller's bottleneck, and not etcd's.
	etcdConnections = 4
)

// An etcdClient talks to one member, by etcd's own gRPC API on TLS.
type etcdClient []*grpc.ClientConn

// startEtcd runs one member in each datacenter. Each datacenter's callers use their own member, as they use Berth's node.
func (c *createsCmd) startEtcd(ctx context.Context, children *family) (registry, error) {
	self, err := os.Executable()
	if err != nil {
		return registry{}, err
	}
	dir, err := os.MkdirTemp(c.Setup.scratch, "etcd-")
	if err != nil {
		return registry{}, err
	}
	layout := etcdLayout{Dir: dir, Port: c.Setup.Port}
	proxy, err := children.start(self, "etcd-cluster",
		"--etcd", c.Etcd, "--gogc", strconv.Itoa(c.EtcdGC), "--dir", dir, "--port", strconv.Itoa(layout.Port))
	if err != nil {
		return registry{}, err
	}
	members, err := layout.readPIDs()
	if err != nil {
		return registry{}, err
	}

	clients := make([]etcdClient, len(datacenters))
	reg := registry{processes: pids{roleNodes: members, roleProxy: {proxy}}}
	reg.hangUp = func() {
		for _, client := range clients {
			client.close()
		}
	}
	reg.getOrCreate = func(ctx context.Context, origin int, key string) (entry, error) {
		return clients[origin].getOrCreate(ctx, key, datacenters[origin])
	}
	err = retryFor(ctx, etcdStartTime, func(ctx context.Context) error {
		if err := layout.dialMissing(clients); err != nil {
			return err
		}
		return leadFromFirst(ctx, clients)
	})
	if err != nil {
		reg.hangUp()
	}
	return reg, err
}

func (l etcdLayout) readPIDs() (members []int, err error) {
	text, err := os.ReadFile(l.pidsFile())
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, &members)
	return members, err
}

// dialMissing fails until every member has written the certificate that it makes for itself.
func (l etcdLayout) dialMissing(clients []etcdClient) error {
	for member := range clients {
		for len(clients[member]) < etcdConnections {
			trust, err := credentials.NewClientTLSFromFile(filepath.Join(l.dataDir(member), "fixtures", "client", "cert.pem"), "")
			if err != nil {
				return err
			}
			conn, err := grpc.NewClient(l.clientAddress(member), grpc.WithTransportCredentials(trust))
			if err != nil {
				return err
			}
			clients[member] = append(clients[member], conn)
		}
	}
	return nil
}

// leadFromFirst fails until every member knows the first as its leader. That is where an operator would put it.
func leadFromFirst(ctx context.Context, clients []etcdClient) error {
	statuses := make([]*etcdserverpb.StatusResponse, len(clients))
	for member, client := range clients {
		status, err := etcdserverpb.NewMaintenanceClient(client[0]).Status(ctx, new(etcdserverpb.StatusRequest))
		if err != nil {
			return err
		}
		statuses[member] = status
	}
	first := statuses[0].Header.MemberId
	var pending error
	for member, status := range statuses {
		if status.Leader == first {
			continue
		}
		pending = errors.Join(pending, fmt.Errorf("the member in %s does not follow the first", datacenters[member]))
		if status.Leader == status.Header.MemberId {
			_, err := etcdserverpb.NewMaintenanceClient(clients[member][0]).MoveLeader(ctx, &etcdserverpb.MoveLeaderRequest{TargetID: first})
			pending = errors.Join(pending, err)
		}
	}
	return pending
}

func retryFor(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		sleep(ctx, 250*time.Millisecond)
	}
}

// getOrCreate is one transaction: if the key is absent it puts a new ID and a home, and otherwise it reads them.
func (c etcdClient) getOrCreate(ctx context.Context, key, home string) (entry, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.MaxTimeout)
	defer cancel()
	id, name := wire.NewID(rand.Uint64), []byte(key)
	absent := &etcdserverpb.Compare{
		Key: name, Target: etcdserverpb.Compare_CREATE, Result: etcdserverpb.Compare_EQUAL,
		TargetUnion: &etcdserverpb.Compare_CreateRevision{CreateRevision: 0},
	}
	put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: name, Value: []byte(id + " " + home)}}
	get := &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: name}}
	result, err := etcdserverpb.NewKVClient(c[rand.IntN(len(c))]).Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{absent},
		Success: []*etcdserverpb.RequestOp{{Request: put}},
		Failure: []*etcdserverpb.RequestOp{{Request: get}},
	})
	if err != nil {
		return entry{}, err
	}
	if result.Succeeded {
		return entry{id: id, home: home, created: true}, nil
	}
	values := result.Responses[0].GetResponseRange().GetKvs()
	if len(values) != 1 {
		return entry{}, fmt.Errorf("%w: %s exists, and has %d values", errWrong, key, len(values))
	}
	id, home, _ = strings.Cut(string(values[0].Value), " ")
	return entry{id: id, home: home}, nil
}

func (c etcdClient) close() {
	for _, conn := range c {
		_ = conn.Close()
	}
}
