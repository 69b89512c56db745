#!/usr/bin/env bash
# Writes static Linux archives, an OCI image and SHA256SUMS to dist/. The bytes depend only on the commit, its
# tags and the versions of Go, GNU tar and gzip. Run it through "make dist", which sets GOEXPERIMENT.
set -euo pipefail
cd "$(dirname "$0")/.."
export CGO_ENABLED=0 GOOS=linux GOAMD64=v1 GOARM64=v8.0 GOFLAGS='' LC_ALL=C

commit_time=$(git log -1 --format=%ct)
rm -rf dist
image_targets=()

write_archive() {
  tar --directory="$1" --create --format=gnu --sort=name --mtime="@$commit_time" \
    --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX,a-s "${@:2}"
}

for architecture in amd64 arm64; do
  staging=dist/staging
  mkdir -p $staging
  # Go stamps the version: the commit's vX.Y.Z tag, or a pseudo-version, with +dirty after an edit.
  GOARCH=$architecture go build -trimpath -buildvcs=true -ldflags=-s -o $staging/ ./cmd/...
  version=$(go version -m $staging/tuvalo | awk '$1 == "mod" { print $3 }')
  # The docs link to examples, formats and vectors throughout the source, so the archive holds all of it.
  git ls-files -z | xargs -0 cp --parents --target-directory=$staging
  name=tuvalo-$version-linux-$architecture
  mv $staging "dist/$name"
  write_archive dist "$name" | gzip --no-name >"dist/$name.tar.gz"
  image_targets+=("$architecture=$PWD/dist/$name/tuvalo")
done
GOOS='' go -C deploy/image run . "$PWD/dist/image" "${image_targets[@]}"
write_archive dist/image oci-layout index.json blobs >"dist/tuvalo-$version-oci.tar"
cd dist
rm -r -- */
sha256sum -- *.tar.gz *.tar | tee SHA256SUMS
