find_package(SQLite3 REQUIRED)
tandem_test(query tandem_sql tandem_sim tandem_test_cluster tandem_client SQLite::SQLite3 CORES 3
            UNITS Oracle.*:Language.*:InShard.*:KnownBugReaders.*:*/Simulated.*)
target_sources(query_test PRIVATE oracle.cpp)
# Under sanitizers, GCC 12 wrongly finds an uninitialized member inside <regex>.
set_source_files_properties(oracle.cpp PROPERTIES COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)

foreach(version 1 2 3)
    tandem_add_module(estate${version} estate${version}.cpp)
    tandem_give_strings(query_test ESTATE${version}="$<TARGET_FILE:estate${version}>")
    add_dependencies(query_test estate${version})
endforeach()
