// How a seat's etcd is run: on an empty folder, and with Unix sockets as its only way in or out.
#pragma once

#include <filesystem>

#include "base/os/child.hpp"
#include "io/etcd/seat_shell.hpp"

namespace tandem::etcd {

os::Command seat_command(const BoxConfig& config, const SeatStart& start, const std::filesystem::path& folder,
                         const std::filesystem::path& sockets);

}  // namespace tandem::etcd
