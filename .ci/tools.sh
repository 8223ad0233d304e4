# shellcheck shell=bash
# Installs the outside programs that the checks use, if they are missing. It starts none of their services.

PATH=$PATH:/usr/sbin:$(go env GOPATH)/bin:${work:?}/unpacked/usr/bin:$work/node_modules/.bin

# packages_for has the Debian packages that bring each command.
declare -A packages_for=(
	[chromium]=chromium
	[curl]=curl
	[diameterc]='erlang-diameter erlang-examples erlang-dev erlang-syntax-tools'
	[freeDiameterd]='freediameterd freediameter-extensions'
	[grpc_python_plugin]='protobuf-compiler-grpc protobuf-compiler python3-grpcio python3-protobuf'
	[ip]=iproute2
	[kamailio]='kamailio kamailio-ims-modules'
	[kcat]=kcat
	[mypy]=mypy
	[node]=nodejs
	[npm]=npm
	[openssl]=openssl
	[pyflakes3]=pyflakes3
	[qemu-aarch64]=qemu-user
	[shellcheck]=shellcheck
	[spin]=spin
	[sqlite3]=sqlite3
	[systemd-analyze]=systemd
	[tshark]=tshark
	[zstd]=zstd
)

# client_packages build, install and lint the generated clients. Most bring no command, so they are looked up by name.
client_packages=(
	checkstyle default-jdk-headless junit5 libmaven-compiler-plugin-java libmaven-jar-plugin-java maven
	python3-pip python3-pycodestyle python3-setuptools python3-wheel
)

as_root() {
	if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

apt_get() {
	as_root env SYSTEMD_OFFLINE=1 DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
}

install_packages() {
	local name missing=()
	for name in "${!packages_for[@]}"; do
		command -v "$name" || read -ra missing <<<"${missing[*]} ${packages_for[$name]}"
	done
	for name in "${client_packages[@]}"; do
		[[ $(dpkg-query -W -f '${db:Status-Status}' "$name") == installed ]] || missing+=("$name")
	done
	if ((${#missing[@]} > 0)) || ! command -v promtool; then
		apt_get update && apt_get install --no-install-recommends "${missing[@]}" && unpack_promtool || return
	fi
	install_postgresql && install_javascript_checkers
}

# install_postgresql keeps Debian from making a database of its own, and so from starting one. The mirror's tests start theirs.
install_postgresql() {
	local settings=/etc/postgresql-common/createcluster.d
	! compgen -G '/usr/lib/postgresql/*/bin/initdb' || return 0
	as_root mkdir -p $settings && echo 'create_main_cluster = false' | as_root tee $settings/no-main-cluster.conf &&
		apt_get update && apt_get install --no-install-recommends postgresql
}

# unpack_promtool does not install the package, since that would start a server.
unpack_promtool() {
	command -v promtool || (cd "$work" && apt-get download -qq prometheus && dpkg-deb -x prometheus_*.deb unpacked)
}

# install_versitygw builds an S3 server, which Debian does not package.
install_versitygw() {
	command -v versitygw || CGO_ENABLED=0 go install github.com/versity/versitygw/cmd/versitygw@v1.8.0
}

# install_javascript_checkers takes them from npm, since Debian's are too old for the console's code and the TypeScript client.
install_javascript_checkers() {
	npm install --prefix "$work" --no-audit --no-fund --ignore-scripts typescript@5.9.3 oxlint@1.20.0 @types/node@20.19.43
}
