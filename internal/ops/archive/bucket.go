package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	s3Scheme = "s3://"
	// requestTime bounds one request with its retries, so that a server which has stopped answering cannot stop an archive for good.
	requestTime = 5 * time.Minute
)

// bucket is a Place in a store that speaks S3.
type bucket struct {
	client       minio.Core
	name, prefix string
}

// openBucket takes its server and credentials from the environment and the shared file of the AWS tools, and asks no other service.
func openBucket(place string) (*bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, s3Scheme), "/")
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	server, err := url.Parse(endpoint)
	if err != nil || server.Scheme != "https" && server.Scheme != "http" || strings.Trim(server.Path, "/") != "" {
		return nil, fmt.Errorf("an S3 server's URL is https://HOST or http://HOST, and %q is not", endpoint)
	}
	keys := credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)})
	if found, err := keys.GetWithContext(nil); err != nil || found.SignerType.IsAnonymous() {
		return nil, errors.New("there are no credentials for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE")
	}
	client, err := minio.New(server.Host, &minio.Options{
		Creds: keys, Secure: server.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return &bucket{minio.Core{Client: client}, name, prefix}, err
}

func (b *bucket) String() string { return s3Scheme + b.name + "/" + strings.TrimSuffix(b.prefix, "/") }

// explain names the object, and gives an error the meaning that it has for a file.
func (b *bucket) explain(name string, err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case answer.StatusCode == http.StatusPreconditionFailed, answer.Code == "ConditionalRequestConflict":
		err = fs.ErrExist
	}
	return fmt.Errorf("%v/%s: %w", b, name, err)
}

func (b *bucket) Create(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)), options)
	return b.explain(name, err)
}

func (b *bucket) Read(ctx context.Context, name string, offset, length int64) ([]byte, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, 0, err
	}
	body, info, header, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	if err != nil {
		return nil, 0, b.explain(name, err)
	}
	defer body.Close()
	size := info.Size
	if _, total, ranged := strings.Cut(header.Get("Content-Range"), "/"); ranged {
		if size, err = strconv.ParseInt(total, 10, 64); err != nil {
			return nil, 0, b.explain(name, err)
		}
	}
	part := make([]byte, max(0, min(length, size-offset)))
	_, err = io.ReadFull(body, part)
	return part, size, b.explain(name, err)
}

func (b *bucket) List(ctx context.Context, folder string) (objects []Object, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder}) {
		if o.Err != nil {
			return nil, b.explain(folder, o.Err)
		}
		if name := strings.TrimPrefix(o.Key, b.prefix+folder); name != "" {
			objects = append(objects, Object{name, o.LastModified})
		}
	}
	return objects, ctx.Err() // or a listing that was cut short would pass for whole
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	if strings.HasSuffix(name, "/") {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
