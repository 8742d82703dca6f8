tandem_library(base Boost::headers fmt::fmt xxhash Threads::Threads)
