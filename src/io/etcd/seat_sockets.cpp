#include "io/etcd/seat_sockets.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/os/error.hpp"

namespace tandem::etcd {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view folder_prefix = "tandem-seat-";
constexpr std::chrono::seconds time_to_lock{10};

void remove_abandoned_folders(const fs::path& parent) {
    std::error_code ignored;
    for (const fs::directory_entry& entry : fs::directory_iterator(parent, ignored)) {
        if (!entry.path().filename().string().starts_with(folder_prefix)) continue;
        if (fs::file_time_type::clock::now() < entry.last_write_time(ignored) + time_to_lock) continue;
        const os::Fd folder(::open(entry.path().c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
        if (::flock(folder.get(), LOCK_EX | LOCK_NB) == 0) fs::remove_all(entry.path(), ignored);
    }
}

fs::path make_folder() {
    const fs::path parent = fs::absolute(fs::temp_directory_path());
    remove_abandoned_folders(parent);
    std::string name = parent / fmt::format("{}XXXXXX", folder_prefix);
    os::checked(::mkdtemp(name.data()) == nullptr ? -1 : 0, "cannot make a folder in {}; set TMPDIR", parent.string());
    return name;
}

// `call` is bind or connect. The folder is named by its descriptor, since a socket's path has only 107 bytes.
os::Fd open_socket(auto call, const os::File& folder, std::string_view name) {
    os::Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format("/proc/self/fd/{}/{}", folder.fd(), name)
        .copy(std::data(address.sun_path), sizeof address.sun_path - 1);
    if (call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) socket.reset();
    return socket;
}

}  // namespace

SeatSockets::SeatSockets() : lock_(os::lock_folder(make_folder())) {}

SeatSockets::~SeatSockets() {
    std::error_code ignored;
    fs::remove_all(folder(), ignored);
}

void SeatSockets::renew() {
    const os::File fresh = os::lock_folder(make_folder());
    // Under the same number, which other threads may be using.
    os::checked(::dup3(fresh.fd(), lock_.fd(), O_CLOEXEC), "cannot use {}", fresh.path().string());
    std::error_code ignored;
    fs::remove_all(std::exchange(folder_, fresh.path()), ignored);
}

os::Fd SeatSockets::listen(std::string_view name) const {
    os::Fd socket = open_socket(::bind, lock_, name);
    os::checked(socket ? ::listen(socket.get(), SOMAXCONN) : -1, "cannot make a socket in {}", folder().string());
    return socket;
}

os::Fd SeatSockets::connect(std::string_view name) const {
    return open_socket(::connect, lock_, name);
}

}  // namespace tandem::etcd
