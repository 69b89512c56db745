// Command image writes an OCI image layout that holds only the static tuvalo binary. It needs no container daemon,
// and the same binaries give the same bytes.
//
//	image OUTPUT_DIRECTORY ARCHITECTURE=BINARY...
package main

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// userID is the conventional unprivileged user of images without /etc/passwd.
const userID = 65532

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: image OUTPUT_DIRECTORY ARCHITECTURE=BINARY...")
	}
	if err := writeLayout(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func writeLayout(outputDirectory string, targets []string) error {
	var index v1.ImageIndex = empty.Index
	for _, target := range targets {
		architecture, path, _ := strings.Cut(target, "=")
		image, err := buildImage(architecture, path)
		if err != nil {
			return err
		}
		platform := &v1.Platform{OS: "linux", Architecture: architecture}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: platform}})
	}
	output, err := layout.Write(outputDirectory, empty.Index)
	if err != nil {
		return err
	}
	return output.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": "latest"}))
}

func buildImage(architecture, binaryPath string) (v1.Image, error) {
	layer, err := buildLayer(binaryPath)
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err := mutate.ConfigFile(base, &v1.ConfigFile{
		OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{Entrypoint: []string{"/tuvalo"}, User: fmt.Sprintf("%d:%[1]d", userID), WorkingDir: "/data"},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}

// buildLayer includes /data, because a new Docker volume takes its owner from the image.
func buildLayer(binaryPath string) (v1.Layer, error) {
	binary, err := os.ReadFile(binaryPath)
	if err != nil {
		return nil, err
	}
	var contents bytes.Buffer
	archive := tar.NewWriter(&contents)
	headerErr := errors.Join(
		archive.WriteHeader(&tar.Header{Name: "data/", Typeflag: tar.TypeDir, Mode: 0o700, Uid: userID, Gid: userID}),
		archive.WriteHeader(&tar.Header{Name: "tuvalo", Mode: 0o755, Size: int64(len(binary))}))
	_, writeErr := archive.Write(binary)
	if err := errors.Join(headerErr, writeErr, archive.Close()); err != nil {
		return nil, err
	}
	openContents := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(contents.Bytes())), nil }
	return tarball.LayerFromOpener(openContents, tarball.WithMediaType(types.OCILayer))
}
