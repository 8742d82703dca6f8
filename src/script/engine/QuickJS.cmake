# The one version of the engine that Tandem is built with. scripts/fetch-source reads these lines too.
set(quickjs_version 2025.04.26)
set(quickjs_file quickjs_2025.04.26.orig.tar.xz)
set(quickjs_sha256 ec81da5b3249ed648dbc7df4a1654988910e66a118d9b71cb63534216efcfbbe)
