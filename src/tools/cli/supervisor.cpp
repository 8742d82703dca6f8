#include "tools/cli/supervisor.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

#include "base/os/error.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;

// A record lock names its holder and ends with it, so unlike a pid file it can never point at a stranger.
constexpr struct flock whole_file = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::filesystem::path lock_file(const ClusterFolder& folder) {
    return folder.path() / "up.lock";
}

os::File take_lock(const ClusterFolder& folder) {
    os::create_folder(folder.path());
    os::File lock(lock_file(folder), O_RDWR | O_CREAT);
    os::checked(::fcntl(lock.fd(), F_SETLK, &whole_file), "another `tandem up` uses {}", folder.path().string());
    return lock;
}

sigset_t block_signals() {
    sigset_t signals;
    ::sigemptyset(&signals);
    for (const int number : {SIGINT, SIGTERM, Supervisor::revive_signal}) ::sigaddset(&signals, number);
    ::sigprocmask(SIG_BLOCK, &signals, nullptr);
    return signals;
}

bool is_stop(int signal) {
    return signal == SIGINT || signal == SIGTERM;
}

}  // namespace

std::optional<pid_t> Supervisor::find(const ClusterFolder& folder) {
    if (!std::filesystem::exists(lock_file(folder))) return std::nullopt;
    const os::File file(lock_file(folder), O_RDWR);
    struct flock lock = whole_file;
    os::checked(::fcntl(file.fd(), F_GETLK, &lock), "cannot examine {}", file.path().string());
    if (lock.l_type == F_UNLCK) return std::nullopt;
    if (lock.l_pid <= 0) throw std::runtime_error("the cluster runs in another container or on another machine");
    return lock.l_pid;
}

Supervisor::Supervisor(const ClusterFolder& folder, const ClusterSpec& spec)
    : signals_(block_signals()), lock_(take_lock(folder)), cluster_({.folder = folder.path(), .spec = spec}) {}

Supervisor::~Supervisor() {
    std::error_code ignored;
    for (const BoxId box : cluster_.boxes()) std::filesystem::remove(pid_file(box), ignored);
}

Supervisor::Start Supervisor::start() {
    start_boxes();
    const Instant deadline = steady_now() + time_to_start;
    Start outcome = Start::healthy;
    cluster_.wait_healthy(2 * time_to_start, [&] {
        if (steady_now() > deadline) outcome = Start::unhealthy;
        if (is_stop(next_signal({}))) outcome = Start::interrupted;
        return outcome != Start::healthy;
    });
    return outcome;
}

void Supervisor::run() {
    for (int signal = 0; !is_stop(signal); signal = next_signal(200ms)) {
        if (signal == revive_signal) start_boxes();
        bury_ended_boxes();
    }
}

int Supervisor::next_signal(Duration timeout) const {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
    const timespec limit{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
    return ::sigtimedwait(&signals_, nullptr, &limit);
}

void Supervisor::start_boxes() {
    try {
        cluster_.find_new_boxes();
    } catch (const std::runtime_error& error) {
        complain(error.what());  // A file that is being edited must not take the running boxes down.
    }
    for (const BoxId box : cluster_.boxes()) {
        // `tandem box remove` takes the file away.
        if (cluster_.is_running(box) || !std::filesystem::exists(cluster_.folder().config(cluster_.name(box))))
            continue;
        cluster_.start(box);
        std::ofstream(pid_file(box)) << cluster_.pid(box) << '\n';
    }
}

void Supervisor::bury_ended_boxes() {
    const std::vector<BoxId> boxes = cluster_.boxes();
    for (const BoxId box : boxes) {
        const auto exit = cluster_.unexpected_exit(box);
        if (!exit) continue;
        cluster_.kill(box);
        std::filesystem::remove(pid_file(box));
        complain(fmt::format("box {} ended with {}. `tandem up --dir {}` starts it again", cluster_.name(box), *exit,
                             cluster_.folder().path().string()));
    }
    if (std::ranges::none_of(boxes, [&](BoxId box) { return cluster_.is_running(box); })) {
        throw std::runtime_error("every box has ended");
    }
}

std::filesystem::path Supervisor::pid_file(BoxId box) const {
    return cluster_.folder().path() / (cluster_.name(box) + ".pid");
}

}  // namespace tandem::cli
