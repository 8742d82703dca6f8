tandem_library(base Boost::headers fmt::fmt xxhash Threads::Threads)
set_property(SOURCE version.cpp PROPERTY COMPILE_DEFINITIONS TANDEM_VERSION="${PROJECT_VERSION}")
