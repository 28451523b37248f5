# shellcheck shell=bash
# Sourced by build.sh and test.sh. Installs the generator and each language's tools into the user's cache.

source "$(dirname "${BASH_SOURCE[0]}")/../scripts/common.sh"

prepare_python() {
  local prefix="$TOOL_DIRECTORY/bindings-python"
  install_missing_commands python3:python3-venv
  if ! cmp --silent bindings/requirements.txt "$prefix/requirements.txt"; then
    python3 -m venv --clear "$prefix"
    "$prefix/bin/pip" install --quiet --disable-pip-version-check --requirement bindings/requirements.txt
    cp bindings/requirements.txt "$prefix"
  fi
  PATH="$prefix/bin:$PATH"
}

# Sets KOTLIN_CLASSPATH to the libraries that the generated code and its tests need.
prepare_kotlin() {
  local jna_jar=/usr/share/java/jna.jar
  [[ -e $jna_jar ]] || install_missing_commands "$jna_jar:libjna-java"
  use_conda_environment kotlin-2.3.20 kotlin=2.3.20 ktlint=1.8.0 openjdk=21
  # The launchers find their files through these.
  export CONDA_PREFIX="$TOOL_DIRECTORY/kotlin-2.3.20"
  export JAVA_HOME="$CONDA_PREFIX/lib/jvm"
  local directory="$CONDA_PREFIX/libexec/kotlin/lib"
  export KOTLIN_CLASSPATH="$jna_jar:$directory/kotlin-test.jar:$directory/kotlin-stdlib.jar"
}
