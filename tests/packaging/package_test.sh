#!/usr/bin/env bash
# Builds the Debian package, unpacks it outside the checkout and uses nothing else from then on: the
# systemd units, the example fleet file, `capsule up` and a project with find_package(Capsule).
# Usage: package_test.sh BUILD_DIRECTORY
set -euxo pipefail
build_directory=$(realpath "$1")
work_directory=$(mktemp -d)
root=$work_directory/root
cp -r "$(dirname "$0")/consumer" "$work_directory"
cd "$work_directory"
unset CAPSULE_PROFILE
trap '"$root/usr/bin/capsule" down || true; rm -rf "$work_directory"' EXIT

cpack --config "$build_directory/CPackConfig.cmake" -B "$work_directory"
[[ $(dpkg-deb --field capsule_*.deb Depends) == *libnghttp2* ]]
[[ $(dpkg-deb --field capsule_*.deb) != *@(librte|dpdk)* ]]
dpkg-deb --raw-extract capsule_*.deb "$root"
sh -n "$root/DEBIAN/postinst"
sh -n "$root/DEBIAN/prerm"

# A program that was compiled against the structures of 0.2.0 must not load this library.
[[ ! -e $(dirname "$(find "$root" -name libcapsule.so)")/libcapsule.so.0.2 ]]

[[ ! -e $root/usr/bin/capsule-switch-dpdk ]]
if grep -q '^CAPSULE_BUILD_DPDK:BOOL=ON' "$build_directory/CMakeCache.txt"; then
  [[ $(dpkg-deb --field capsule-dpdk_*.deb Depends) == *librte-ethdev* ]]
  dpkg-deb --extract capsule-dpdk_*.deb "$root"
  "$root/usr/bin/capsule-switch-dpdk" --help
fi

# A purge disables the units and deletes empty directories, but keeps the ledger.
wants_directory=host/etc/systemd/system/multi-user.target.wants
mkdir -p "$wants_directory" host/etc/capsule host/var/lib/capsule/allocator-1
touch "$wants_directory"/{capsule-switch@7,capsule-allocator@1,other}.service
DPKG_ROOT=$PWD/host "$root/DEBIAN/postrm" purge
[[ $(ls "$wants_directory") == other.service ]]
[[ ! -e host/etc/capsule && -d host/var/lib/capsule/allocator-1 ]]

# verify requires the programs to exist, and only warns about a setting that it does not know.
sed -i "s|=/usr/bin/|=$root/usr/bin/|" "$root"/usr/lib/systemd/system/*.service
for unit in switch@1 allocator@1 agent; do
  warnings=$(SYSTEMD_UNIT_PATH="$root/usr/lib/systemd/system:" \
    systemd-analyze verify --man=no "capsule-$unit.service" 2>&1)
  [[ $warnings != *capsule* ]]
done

cp "$root/usr/share/capsule/fleet.example.toml" fleet.toml
[[ $("$root/usr/bin/capsule" fleet init fleet.toml) == *"12 switches"* ]]

cmake -S consumer -B consumer/build -DCMAKE_PREFIX_PATH="$root/usr"
cmake --build consumer/build
"$root/usr/bin/capsule" up
[[ $(consumer/build/consumer) == 42 ]]

# Every relative link of the manual leads to an installed file.
manual_directory=$root/usr/share/doc/capsule
for page in "$manual_directory"/{,docs/}*.md; do
  while read -r link; do
    [[ -e $(dirname "$page")/$link ]]
  done < <(grep -oP '\]\(\K(?!\w+:)[^)#]+' "$page" | sort -u)
done

# The tutorial's program, with the tutorial's compiler command.
cp -r "$manual_directory/examples" .
library_directory=$(dirname "$(find "$root" -name libcapsule.so)")
CPATH=$root/usr/include LIBRARY_PATH=$library_directory \
  bash -c "$(grep '^c++ ' "$manual_directory/docs/tutorial.md")"
[[ $(LD_LIBRARY_PATH=$library_directory ./rate-limiter-example \
  examples/rate_limiter/rate_limiter.asm) == "allowed: 10"* ]]

# The examples of the C and Go manuals, from the installed files alone.
print_example() { sed -n "/^\`\`\`$1\$/,/^\`\`\`\$/{/^\`\`\`/!p}" "$manual_directory/docs/$1.md"; }
PKG_CONFIG_PATH=$(dirname "$(find "$root" -name capsule.pc)")
export PKG_CONFIG_PATH LD_LIBRARY_PATH=$PKG_CONFIG_PATH/.. GOCACHE=$work_directory/go-cache
print_example c >example.c
# shellcheck disable=SC2046
cc -std=c99 -Wall -Wextra -Wpedantic -Werror example.c $(pkg-config --cflags --libs capsule) -o example
[[ $(./example) == "total = 2" ]]
mkdir go-example
cd go-example
print_example go >main.go
export GOPATH=$work_directory/go
go mod init example
go mod edit -require capsule@v0.0.0 -replace "capsule=$root/usr/share/gocode/src/capsule"
go build -o ../example
cd ..
[[ $(./example) == "total = 2" ]]
