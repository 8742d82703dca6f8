#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/os/error.hpp"
#include "base/os/fd.hpp"

namespace tandem {

// Zeroed memory for a host to share with nodes. It cannot be shrunk, which would crash the host.
inline os::Fd create_shared_file(const char* name, std::uint64_t size) {
    os::Fd file(os::checked(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot create {}", name));
    os::checked(::ftruncate(file.get(), static_cast<off_t>(size)), "cannot size {}", name);
    os::checked(::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK), "cannot seal {}", name);
    return file;
}

}  // namespace tandem
