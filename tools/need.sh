#!/usr/bin/env bash
# Installs those of the named things that are missing: compiler, linters, venv, etcd, curl, chromium, faults, s3, azure, gdal, promtool.
# For Debian and Ubuntu.
set -euo pipefail

have() { command -v "$1" >/dev/null; }

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

apt_install() {
    have apt-get || { echo "error: this needs $*; install that with your system's package manager" >&2; exit 1; }
    echo "installing $*"
    # One broken source among the user's own must not stop us, if the package can be had from another.
    as_root apt-get update -qq || true
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$@"
}

# Nodes start etcd themselves, so the service that the package switches on would only hold ports.
install_etcd() {
    apt_install etcd-server
    if [ -d /run/systemd/system ]; then
        as_root systemctl disable --now etcd
    elif [ -x /etc/init.d/etcd ]; then
        as_root update-rc.d etcd disable || true
        as_root /etc/init.d/etcd stop || true
    fi
}

# What the tests cause their faults with: each package, after a command that it brings.
install_fault_tools() {
    local missing=() pair
    for pair in strace:strace faketime:faketime etcdctl:etcd-client nft:nftables ip:iproute2 mkfs.ext4:e2fsprogs; do
        PATH=$PATH:/usr/sbin:/sbin have "${pair%:*}" || missing+=("${pair#*:}")
    done
    [ ${#missing[@]} = 0 ] || apt_install "${missing[@]}"
}

# Debian has no S3 server. conda-forge has MinIO, which is one static program.
install_s3() {
    local conda prefix
    conda=$(command -v micromamba || command -v mamba || command -v conda) || {
        echo "no minio, and no micromamba to install it with: nothing will be tested against a real S3 server"
        return
    }
    echo "installing minio"
    prefix=$(mktemp -d)
    "$conda" create --quiet --yes --prefix "$prefix/env" --override-channels --channel conda-forge 'minio-server>=2024.12' >/dev/null
    as_root install "$prefix/env/bin/minio" /usr/local/bin/minio
    rm -r "$prefix"
}

# Microsoft's emulator of its store.
install_azure() {
    have npm || apt_install npm
    echo "installing azurite"
    as_root env "PATH=$PATH" npm install --global --prefix /usr/local --silent azurite@3.35.0
}

# Older releases of Debian have it only in the server's package, which would start a service.
install_promtool() {
    local folder
    folder=$(mktemp -d)
    as_root apt-get update -qq || true
    (cd "$folder" && { apt-get download -qq promtool || apt-get download -qq prometheus; } 2>/dev/null && dpkg -x ./*.deb .)
    as_root install "$folder/usr/bin/promtool" /usr/local/bin/promtool
    rm -r "$folder"
}

for thing in "$@"; do
    case $thing in
    compiler) { have cc && have c++; } || apt_install build-essential ;;
    linters) { cargo fmt --version && cargo clippy --version; } &>/dev/null || rustup component add rustfmt clippy ;;
    venv) python3 -c 'import ensurepip' 2>/dev/null || apt_install python3-venv ;;
    chromium) have chromium || apt_install chromium fonts-dejavu-core || echo "no chromium: the page will not be tested" ;;
    curl) have curl || apt_install curl ;;
    etcd) have etcd || install_etcd ;;
    faults) install_fault_tools ;;
    azure) have azurite-blob || install_azure ;;
    gdal) have gdalwarp || apt_install gdal-bin ;;
    promtool) have promtool || install_promtool ;;
    s3) have minio || install_s3 ;;
    *) echo "error: $thing is none of compiler, linters, venv, etcd, curl, chromium, faults, s3, azure, gdal, promtool" >&2; exit 2 ;;
    esac
done
