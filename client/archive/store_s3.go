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

// A transfer fails if it takes longer than baseTransferTimeout and its time at minTransferRate, in bytes per second.
const (
	baseTransferTimeout = time.Minute
	minTransferRate     = 256 << 10
)

// errColdObject means that the server has an object, but in a storage class that cannot be read at once.
var errColdObject = errors.New("it is in cold storage")

// bucketStore needs a server with conditional writes, so that two writers cannot replace each other's files.
type bucketStore struct {
	core           *minio.Core
	bucket, prefix string
	// listTimeout bounds the wait for each name of a listing.
	listTimeout time.Duration
}

// openBucket takes credentials only from the environment and the AWS credentials file. It never asks for instance metadata.
func openBucket(location *url.URL) (Store, error) {
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("store URL: %w", err)
	}
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("store URL has the parameter %.40q, expected endpoint or region", name)
		}
	}
	text := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(text)
	if strings.Contains(text, "@") {
		return nil, fmt.Errorf("S3 endpoint %w", errUserName)
	} else if err != nil || (endpoint.Scheme != "https" && endpoint.Scheme != "http") || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("S3 endpoint is %.200q, expected https://HOST[:PORT] or http://HOST[:PORT]", text)
	}
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint %s: %w", endpoint.Host, err)
	}
	return &bucketStore{core, location.Host, strings.TrimLeft(strings.TrimRight(location.Path, "/")+"/", "/"), baseTransferTimeout}, nil
}

func (b *bucketStore) convertError(name string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.Code == "InvalidObjectState":
		err = fmt.Errorf("%w: %w", errColdObject, err)
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.bucket, b.prefix, name, err)
}

func limitTransfer(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, baseTransferTimeout+time.Duration(size/minTransferRate)*time.Second)
}

func (b *bucketStore) putObject(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := limitTransfer(ctx, int64(len(data)))
	defer cancel()
	// A bucket with Object Lock requires the checksum. One request leaves no parts behind after a crash.
	options.SendContentMd5, options.DisableMultipart = true, true
	info, err := b.core.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	if err == nil && info.ETag == "" {
		err = errors.New("the response has no ETag, so it is a proxy's and not the S3 server's")
	}
	return b.convertError(name, err)
}

func (b *bucketStore) Create(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, name, data, options)
}

func (b *bucketStore) Replace(ctx context.Context, name string, data []byte) error {
	return b.putObject(ctx, name, data, minio.PutObjectOptions{})
}

func (b *bucketStore) removeObject(ctx context.Context, name string) error {
	ctx, cancel := limitTransfer(ctx, 0)
	defer cancel()
	return b.convertError(name, b.core.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (b *bucketStore) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, int64, error) {
	ctx, cancel := limitTransfer(ctx, size)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, 0, b.convertError(name, err)
	}
	body, info, header, err := b.core.GetObject(ctx, b.bucket, b.prefix+name, options)
	if offset == 0 && minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, 0, nil // The object is empty.
	} else if err != nil {
		return nil, 0, b.convertError(name, err)
	}
	defer body.Close()
	if strings.HasPrefix(info.ContentType, "text/html") {
		return nil, 0, b.convertError(name, errors.New("the response has the type text/html, so it is a proxy's and not the S3 server's"))
	}
	// The size of a chunked response is -1.
	buffer := bytes.NewBuffer(make([]byte, 0, max(min(info.Size, size), 0)+bytes.MinRead))
	_, err = buffer.ReadFrom(io.LimitReader(body, size))
	data, objectSize := buffer.Bytes(), max(info.Size, int64(buffer.Len()))
	if _, total, isPartial := strings.Cut(header.Get("Content-Range"), "/"); isPartial && err == nil {
		objectSize, err = strconv.ParseInt(total, 10, 64)
	} else if offset > 0 && err == nil {
		err = errors.New("the server ignores the header Range")
	}
	return data, objectSize, b.convertError(name, err)
}

func (b *bucketStore) ListNames(ctx context.Context, visit func(string)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(b.listTimeout, func() { cancel(fmt.Errorf("the listing has stalled for %s", b.listTimeout)) })
	defer stalled.Stop()
	for object := range b.core.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true}) {
		if object.Err != nil {
			return b.convertError("", cmp.Or(context.Cause(ctx), object.Err))
		}
		stalled.Reset(b.listTimeout)
		visit(strings.TrimPrefix(object.Key, b.prefix))
	}
	return b.convertError("", context.Cause(ctx))
}
