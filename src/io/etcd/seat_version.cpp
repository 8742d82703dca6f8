#include "io/etcd/seat_version.hpp"

#include <poll.h>
#include <unistd.h>

#include <sstream>

#include "base/os/child.hpp"
#include "base/os/file.hpp"

namespace tandem::etcd {

std::optional<Version> installed_version(const std::filesystem::path& beside) try {
    constexpr int patience_ms = 1000;
    const os::File answer = os::create_unnamed_file(beside);
    const os::Child etcd({.program = "etcd",
                          .arguments = {"--version"},
                          .descriptors = {{answer.fd(), STDOUT_FILENO}, {answer.fd(), STDERR_FILENO}},
                          .environment = std::vector<std::string>{}});
    pollfd ended{.fd = etcd.fd(), .events = POLLIN};
    ::poll(&ended, 1, patience_ms);
    std::string text(64, '\0');  // It begins "etcd Version: 3.4.23".
    text.resize(answer.read_at(0, text));
    std::istringstream words(text);
    Version version{};
    char dot = 0;
    words.ignore(std::ssize(text), ':') >> version[0] >> dot >> version[1] >> dot >> version[2];
    return words ? std::optional(version) : std::nullopt;
} catch (const std::system_error&) {
    return std::nullopt;
}

}  // namespace tandem::etcd
