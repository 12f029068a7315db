package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/tenant/auth"
)

type tokenCmd struct {
	Create tokenCreateCmd `cmd:"" default:"withargs" help:"Print a new token: 'berth token ROLE' for short."`
	Key    struct {
		New      keyNewCmd      `cmd:"" help:"Make a private key, and trust its public half."`
		Add      keyAddCmd      `cmd:"" help:"Trust the public half of a key that somebody else keeps."`
		List     keyListCmd     `cmd:"" help:"List the trusted keys."`
		Withdraw keyWithdrawCmd `cmd:"" help:"Stop trusting a key, which ends all that its tokens have opened."`
	} `cmd:"" help:"Change the file of public keys. Nodes notice their copy's change within a second."`
}

type tokenCreateCmd struct {
	Role      string        `arg:"" enum:"client,host,admin,monitor" help:"client, host, admin or monitor."`
	Namespace string        `short:"n" required:"" help:"Its namespace, or '*' for the cluster's admin or a monitor."`
	TTL       time.Duration `name:"ttl" default:"1h" help:"How long it lasts."`
	Subject   string        `placeholder:"NAME" help:"Whose it is, which a narrowed token must say. Holders share idempotency keys only with the same subject."`

	Actor  *string  `group:"Narrowing a client's token" placeholder:"NAME" help:"Only this actor name. It then may not destroy or move."`
	Prefix *string  `group:"Narrowing a client's token" placeholder:"TEXT" help:"Only the keys that start with this."`
	Key    *string  `group:"Narrowing a client's token" placeholder:"KEY" help:"Only this key."`
	Allow  []string `group:"Narrowing a client's token" placeholder:"WHAT" help:"Any of destroy, move and list."`

	NoCreate bool `group:"Narrowing a client's token" help:"Only the actors that exist: it may call them, but create none."`

	Dir     string `group:"Signing" default:"${dir}" predictor:"dir" help:"The folder of 'berth init', or of a running 'berth dev'."`
	Signer  string `group:"Signing" placeholder:"FILE" help:"The private key. Default: the folder's."`
	Cluster string `group:"Signing" placeholder:"ID" help:"The cluster's ID. Default: the folder's."`
}

func (c *tokenCreateCmd) Run() error {
	scope := auth.Scope{Role: c.Role, Namespace: c.Namespace, Allow: c.Allow, NoCreate: c.NoCreate}
	for field, flag := range map[*string]*string{&scope.Actor: c.Actor, &scope.Prefix: c.Prefix, &scope.Key: c.Key} {
		if flag == nil {
			continue
		}
		if *field = *flag; *flag == "" { // most likely an unset variable
			return errors.New("--actor, --prefix and --key cannot be empty")
		}
	}
	manifest, err := provision.ReadManifest(filepath.Join(c.Dir, provision.ManifestFile))
	if err != nil && (c.Signer == "" || c.Cluster == "") {
		return fmt.Errorf("name a cluster's folder with --dir, or give both --signer and --cluster: %w", err)
	}
	manifest.Signer, manifest.ID = cmp.Or(c.Signer, manifest.Signer), cmp.Or(c.Cluster, manifest.ID)
	if c.Cluster == "" { // or else the folder may be another cluster's
		if err := needTrusted(manifest.Signer, filepath.Join(c.Dir, provision.KeysFile)); err != nil {
			return err
		}
	}
	token, err := manifest.Sign(c.Subject, scope, c.TTL)
	if err == nil {
		_, err = fmt.Println(token)
	}
	return err
}

// needTrusted refuses a private key whose tokens the nodes would refuse, if there is a file of public keys to tell by.
func needTrusted(signerFile, keysFile string) error {
	keys, err := auth.ReadKeys(keysFile)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	signer, err := auth.ReadSigner(signerFile)
	if err != nil {
		return err
	}
	id := signer.Key(auth.Everywhere).ID
	if !slices.ContainsFunc(keys.Keys, func(key auth.Key) bool { return key.ID == id }) {
		return fmt.Errorf("the key %s, in %s, has been withdrawn from %s or was never added: replace it, or name another with --signer", id, signerFile, keysFile)
	}
	return nil
}

type keysFlag struct {
	Dir string `default:"${dir}" predictor:"dir" help:"The folder with token-keys.json."`
}

func (f keysFlag) path() string { return filepath.Join(f.Dir, provision.KeysFile) }

// trust prints the ID of the key that it adds.
func (f keysFlag) trust(get func() (auth.Key, error)) error {
	return f.change(func(keys *auth.Keys) error {
		key, err := get()
		if err != nil {
			return err
		}
		if err := keys.Add(key); err != nil {
			return err
		}
		fmt.Println(key.ID)
		return nil
	})
}

func (f keysFlag) change(edit func(*auth.Keys) error) error {
	if err := provision.ChangeKeys(f.Dir, edit); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Changed %s. Unless this is `berth dev`, copy that to every node.\n", f.path())
	return nil
}

type trustFlags struct {
	Namespace string `short:"n" required:"" help:"The only namespace that it may sign for, or '*' for all and the cluster itself."`
	keysFlag
}

type keyNewCmd struct {
	File string `arg:"" help:"Where to write the private key. Keep it off the nodes."`
	trustFlags
}

func (c *keyNewCmd) Run() error {
	return c.trust(func() (auth.Key, error) {
		signer, err := auth.NewSigner(c.File)
		if err != nil {
			return auth.Key{}, err
		}
		return signer.Key(c.Namespace), nil
	})
}

type keyAddCmd struct {
	File string `arg:"" help:"An Ed25519 public key, in PEM."`
	trustFlags
}

func (c *keyAddCmd) Run() error {
	return c.trust(func() (auth.Key, error) { return auth.ReadPublicKey(c.File, c.Namespace) })
}

type keyListCmd struct{ keysFlag }

func (c *keyListCmd) Run() error {
	keys, err := auth.ReadKeys(c.path())
	if err != nil {
		return err
	}
	for _, key := range keys.Keys {
		fmt.Printf("%s  %s\n", key.ID, key.Namespace)
	}
	return nil
}

type keyWithdrawCmd struct {
	ID string `arg:"" name:"kid" help:"The key's ID."`
	keysFlag
}

func (c *keyWithdrawCmd) Run() error {
	return c.change(func(keys *auth.Keys) error { return keys.Withdraw(c.ID) })
}
