# shellcheck shell=bash disable=SC2034
# Sourced by every script in this directory. It changes to the repository's root and selects the tools of `.ci/install`.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
log_directory=$target_directory/ci
cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/zroute
tool_directory=$cache_directory/tools-$(sha256sum .ci/install | cut -c1-12)
export PATH="$tool_directory/venv/bin:$tool_directory/go/bin:$PATH:/usr/sbin:$tool_directory/proxies/bin"

sudo=()
[[ $EUID -eq 0 ]] || sudo=(sudo --preserve-env env PATH="$PATH")
