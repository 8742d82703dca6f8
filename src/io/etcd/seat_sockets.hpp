// The Unix sockets through which a seat's etcd and its host talk, in a temporary folder that only their user can enter.
// They are kept out of the data folder, since many programs fail to copy a socket.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/os/file.hpp"

namespace tandem::etcd {

// `connect` is for any thread, and the rest for the seat's. Sockets are non-blocking.
class SeatSockets {
public:
    // Also removes the folders that killed hosts have left. Throws std::system_error.
    SeatSockets();
    SeatSockets(const SeatSockets&) = delete;
    SeatSockets& operator=(const SeatSockets&) = delete;
    ~SeatSockets();

    [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
    // Moves to a new, empty folder. Throws std::system_error.
    void renew();
    // Throws std::system_error.
    [[nodiscard]] os::Fd listen(std::string_view name) const;
    // Empty if nothing listens there.
    [[nodiscard]] os::Fd connect(std::string_view name) const;

private:
    os::File lock_;  // Also keeps systemd-tmpfiles away.
    std::filesystem::path folder_ = lock_.path();
};

}  // namespace tandem::etcd
