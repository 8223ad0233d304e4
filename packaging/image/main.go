// Image writes a container image that holds some programs and nothing else, and prints the file's SHA-256.
// It needs no registry and no container engine. packaging/build runs it.
//
// It is a module of its own, so that Rulebook does not depend on its library.
package main

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// user is the one that images with no shell usually run as.
const user = 65532

// created is the time of everything in the image, so that two builds are the same.
var created = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 5 {
		log.Fatal("usage: image VERSION ARCHITECTURE FOLDER PROGRAMS...")
	}
	version, arch, folder, programs := os.Args[1], os.Args[2], os.Args[3], os.Args[4:]
	file, err := imageFile(version, arch, programs)
	if err != nil {
		log.Fatal(err)
	}
	name := fmt.Sprintf("rulebook_%s_image_%s.tar", version, arch)
	if err := os.WriteFile(filepath.Join(folder, name), file, 0o644); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%x  %s\n", sha256.Sum256(file), name)
}

// imageFile returns the image in the form that `docker load` takes.
func imageFile(version, arch string, programs []string) ([]byte, error) {
	tag, err := name.NewTag("rulebook:" + version)
	if err != nil {
		return nil, err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: created}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"rulebook"},
			Cmd:        []string{"serve", "--dir", "/credentials", "--data", "/data", "--listen", "0.0.0.0"},
			Env:        []string{"PATH=/bin"},
			User:       fmt.Sprintf("%d:%[1]d", user),
			Labels:     map[string]string{"org.opencontainers.image.title": "rulebook", "org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return nil, err
	}
	layer, err := layerOf(programs)
	if err != nil {
		return nil, err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = tarball.Write(tag, image, &file)
	return file.Bytes(), err
}

func layerOf(programs []string) (v1.Layer, error) {
	var files bytes.Buffer
	w := tar.NewWriter(&files)
	for _, folder := range []tar.Header{
		{Name: "bin/", Mode: 0o755},
		{Name: "data/", Mode: 0o700, Uid: user, Gid: user}, // a new volume takes its owner from here
		{Name: "tmp/", Mode: 0o1777},
	} {
		folder.Typeflag, folder.ModTime = tar.TypeDir, created
		if err := w.WriteHeader(&folder); err != nil {
			return nil, err
		}
	}
	for _, path := range programs {
		program, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := w.WriteHeader(&tar.Header{Name: "bin/" + filepath.Base(path), Mode: 0o755, Size: int64(len(program)), ModTime: created}); err != nil {
			return nil, err
		}
		if _, err := w.Write(program); err != nil {
			return nil, err
		}
	}
	if err := w.Close(); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files.Bytes())), nil })
}
