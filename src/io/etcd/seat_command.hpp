// How a seat's etcd is run: on an empty folder, behind mutual TLS, and tuned to elect a leader in about 150 ms.
#pragma once

#include <filesystem>

#include "base/os/child.hpp"
#include "io/etcd/seat_shell.hpp"

namespace tandem::etcd {

// Empties `folder` and writes the box's keys into it. Throws if that fails or the box's address is unknown.
os::Command prepare_seat(const BoxConfig& config, const SeatStart& start, const std::filesystem::path& folder);

}  // namespace tandem::etcd
