# Under sanitizers, GCC 12 wrongly finds an uninitialized member inside <regex>.
set_source_files_properties(moment.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                            COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)

find_package(CLI11 REQUIRED)
tandem_library(cli tandem_config tandem_host tandem_launch tandem_module tandem_query tandem_replay tandem_rest tandem_scaffold)
target_link_libraries(tandem_cli PRIVATE CLI11::CLI11 OpenSSL::Crypto zstd)
# Only its headers: see gateway/outside/curl_library.hpp. Earlier versions cannot sign a request for S3.
find_package(CURL 7.87 REQUIRED)
target_include_directories(tandem_cli SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})

# The manifests' template is compiled in, so that `tandem init` needs nothing beside the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS kubernetes/tandem.yaml)
file(READ kubernetes/tandem.yaml text)
file(CONFIGURE OUTPUT tandem.yaml.inc CONTENT "R\"file(@text@)file\"" @ONLY)
target_include_directories(tandem_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(tandem main.cpp)
target_link_libraries(tandem PRIVATE tandem_cli tandem_node)
add_dependencies(tandem tandem-bench)
if(TANDEM_TUNED_PROGRAM)
    install(PROGRAMS ${TANDEM_TUNED_PROGRAM} TYPE BIN)
else()
    install(TARGETS tandem)
endif()

# Or each process would spend two fifths of its start in relocating the sanitizers' tables.
if(TANDEM_SANITIZE)
    target_link_options(tandem PRIVATE -no-pie)
endif()
