#!/usr/bin/env bash
# Installs the packages in this folder, and follows docs/operations.md to a cluster with TLS.
# Run it through package.rs, which gives it namespaces of its own.
set -euxo pipefail
[[ $$ == 1 ]]

mkdir layers && mount -t tmpfs tmpfs layers
for top in etc usr var; do
    mkdir layers/$top{,.work}
    mount -t overlay overlay -o "lowerdir=/$top,upperdir=$PWD/layers/$top,workdir=$PWD/layers/$top.work" /$top
done
# The package must not tell this machine's own systemd to stop or reload anything.
mount -t tmpfs tmpfs /run
ip link set lo up
export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin

dpkg --install ledgerline_*.deb
ledgerline cluster-file localhost:4500 localhost:4501 localhost:4502
ledgerline certificates
cp certificates/operator.pem ledgerline.pem
install -m 644 ledgerline.cluster /etc/ledgerline/
install -m 600 -o ledgerline certificates/node.pem /etc/ledgerline/ledgerline.pem

# Does what the installed unit says, since a test cannot count on a running systemd.
start_unit() {
    local unit
    unit=$(sed "s,%i,$1,g; s,%S,/var/lib,g; s,%H,localhost,g" /usr/lib/systemd/system/ledgerline@.service)
    setting() { sed -n "s/^$1=-\?//p" <<<"$unit"; }
    install -d -m "$(setting StateDirectoryMode)" -o "$(setting User)" "/var/lib/$(setting StateDirectory)"
    # shellcheck disable=SC2046 # Each setting is a list of words.
    env -C / -i PATH="$PATH" $(setting Environment) $(cat "$(setting EnvironmentFile)") \
        setpriv --reuid "$(setting User)" --regid "$(setting User)" --clear-groups --no-new-privs $(setting ExecStart) &
}
for port in 4500 4501 4502; do
    echo "LEDGERLINE_MACHINE=m$port LEDGERLINE_MEMORY=256MiB LEDGERLINE_METRICS=localhost:1$port" >/etc/ledgerline/$port.env
    start_unit $port
done
until ledgerline init; do kill -0 %1 %2 %3; sleep 0.2; done
[[ $(ledgerline shell --timeout 60s --exec 'set hello world; get hello') == *world* ]]
[[ $(exec 3<>/dev/tcp/127.0.0.1/14500; printf 'GET / HTTP/1.0\r\n\r\n' >&3; cat <&3) == *'<title>Ledgerline'* ]]
(source /usr/share/bash-completion/completions/ledgerline && complete -p ledgerline)

cc -I/usr/include/ledgerline -DFDB_USE_LATEST_API_VERSION "$(dirname "$0")/../../../capi/tests/c/api_versions.c" \
    -pthread -L/usr/lib/ledgerline -lfdb_c -o client
LD_LIBRARY_PATH=/usr/lib/ledgerline ./client ledgerline.cluster

dpkg --install ledgerline-client_*.deb
dpkg --purge ledgerline
cc -DFDB_USE_LATEST_API_VERSION "$(dirname "$0")/../../../capi/tests/c/api_versions.c" -pthread -lfdb_c -o client
./client ledgerline.cluster
[[ ! -e /usr/bin/ledgerline && -n $(ls /var/lib/ledgerline/4500) && -e /etc/ledgerline/ledgerline.pem ]]

tar -xzf ledgerline-*.tar.gz --strip-components=1 -C /usr/local
hash -r
[[ $(ledgerline shell --timeout 60s --exec 'get hello') == *world* ]]

cd /usr/local/share/doc/ledgerline
grep -oP '\]\(\K(?!https?:)[^)#]+' ./*.md docs/*.md | while IFS=: read -r page link; do
    [[ -e $(dirname "$page")/$link ]]
done
