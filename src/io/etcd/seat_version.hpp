// Which etcd this box has, and which it needs to hold a seat.
#pragma once

#include <array>
#include <filesystem>
#include <optional>

namespace tandem::etcd {

using Version = std::array<unsigned, 3>;

constexpr Version oldest_for_a_seat{3, 4, 10};  // The first with --unsafe-no-fsync.

// Empty if the program does not say within a second. Its answer passes through a nameless file beside `beside`.
std::optional<Version> installed_version(const std::filesystem::path& beside);

}  // namespace tandem::etcd
