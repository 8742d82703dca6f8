// A program that could not write its answer has failed, whatever else it did.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/os/error.hpp"

namespace tandem::os {

// Call first of all. If standard output is closed, writes to it then fail, and no socket or file takes its place.
inline void reserve_standard_output() {
    if (::fcntl(STDOUT_FILENO, F_GETFD) < 0) ::dup2(::open("/dev/null", O_RDONLY), STDOUT_FILENO);
}

// Throws std::system_error unless all that has been printed, by whatever means, has been written.
inline void flush_standard_output() {
    checked(std::fflush(stdout) != 0 || std::ferror(stdout) != 0 ? -1 : 0, "cannot write the output");
}

}  // namespace tandem::os
