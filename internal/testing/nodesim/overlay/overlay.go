// Package overlay builds a program with a deterministic Go runtime, which package simruntime controls.
//
// It edits copies of the installed toolchain's sources and passes them to "go build -overlay".
// Each edit must find the text that it expects, so another Go version fails with an error that names the edit.
package overlay

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed added
var addedSources embed.FS

// Build compiles the main package packagePath to binaryPath. replacements, which may be nil,
// maps the absolute paths of further source files to those of their edited copies.
func Build(ctx context.Context, packagePath, binaryPath string, replacements map[string]string) error {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("go env GOROOT: %w", err)
	}
	sources, err := editSources(filepath.Join(strings.TrimSpace(string(root)), "src"), edits)
	if err != nil {
		return fmt.Errorf("the runtime overlay does not apply to this Go toolchain; use the version in go.mod, or adapt overlay/edits.go: %w", err)
	}
	directory, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(directory, sources, replacements)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-tags", "nodesim", "-overlay", overlayPath, "-o", binaryPath, packagePath)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s with the runtime overlay: %w\n%s", packagePath, err, output)
	}
	return nil
}

// editSources returns the contents of the changed and added files under sourceRoot, by path.
func editSources(sourceRoot string, changes []edit) (map[string]string, error) {
	sources := map[string]string{}
	for _, change := range changes {
		pattern, count := filepath.Join(sourceRoot, change.pattern), 0
		paths, err := filepath.Glob(pattern)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			text, isEdited := sources[path]
			if !isEdited {
				data, err := os.ReadFile(path)
				if err != nil {
					return nil, err
				}
				text = string(data)
			}
			if strings.Contains(text, change.old) {
				count += strings.Count(text, change.old)
				sources[path] = strings.ReplaceAll(text, change.old, change.new)
			}
		}
		if count == 0 || (count > 1 && !change.isRepeated) {
			return nil, fmt.Errorf("%s contains %q %d times", pattern, change.old, count)
		}
	}
	for name, source := range addedFiles {
		data, err := addedSources.ReadFile(source)
		if err != nil {
			return nil, err
		}
		sources[filepath.Join(sourceRoot, name)] = string(data)
	}
	return sources, nil
}

// writeOverlay returns the path of the file for -overlay.
func writeOverlay(directory string, sources, replacements map[string]string) (string, error) {
	copyPaths := map[string]string{}
	for path, text := range sources {
		copyPath := filepath.Join(directory, fmt.Sprintf("%d.go", len(copyPaths)))
		if err := os.WriteFile(copyPath, []byte(text), 0o600); err != nil {
			return "", err
		}
		copyPaths[path] = copyPath
	}
	maps.Copy(copyPaths, replacements)
	data, err := json.Marshal(map[string]any{"Replace": copyPaths})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, data, 0o600)
}
