set_source_files_properties(version.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                            COMPILE_DEFINITIONS TANDEM_VERSION="${PROJECT_VERSION}")
tandem_library(base Boost::headers fmt::fmt xxhash Threads::Threads)
