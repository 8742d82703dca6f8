# Under sanitizers, GCC 12 wrongly finds an uninitialized member inside <regex>.
set_source_files_properties(iso_time.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                            COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)

tandem_library(query tandem_protocol tandem_schema)
