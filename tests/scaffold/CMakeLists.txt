tandem_test(scaffold tandem_scaffold tandem_support)
add_dependencies(scaffold_test tandem_check_module tandem_math tandem_client tandem_test_kit)

# Libraries that were built with sanitizers need them at link time too.
get_directory_property(link_flags LINK_OPTIONS)
list(JOIN link_flags " " link_flags)
tandem_give_strings(scaffold_test CMAKE="${CMAKE_COMMAND}" GENERATOR="${CMAKE_GENERATOR}"
                                  BUILD_FOLDER="${PROJECT_BINARY_DIR}" LINK_FLAGS="${link_flags}")
