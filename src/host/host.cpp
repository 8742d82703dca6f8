#include "host/host.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <list>

#include "base/os/error.hpp"
#include "base/os/fd.hpp"
#include "base/os/file.hpp"
#include "control/control.hpp"
#include "host/address_watch.hpp"
#include "host/heap.hpp"
#include "host/host_log.hpp"
#include "host/lane_thread.hpp"
#include "host/scheduling.hpp"
#include "io/net/listener.hpp"

namespace tandem {
namespace {

constexpr std::chrono::seconds patience_of_a_drain{60};
constexpr timespec trimmer_interval{2, 0};
constexpr rlim_t usual_descriptors = 16384;

// A lane's shelf is a vast sparse file, and its bins are mapped whole. Under a limit the kernel would kill the host
// without a word, or a large snapshot could never be saved.
void require_no_limit(int resource, std::string_view what) {
    rlimit limit{};
    ::getrlimit(resource, &limit);
    if (limit.rlim_cur == RLIM_INFINITY) return;
    throw std::runtime_error(fmt::format("a host cannot run under a limit on {}: make that unlimited", what));
}

// Threads and children inherit all of this, so it comes before any is started.
sigset_t prepare_process(const BoxConfig& config) {
    require_no_limit(RLIMIT_FSIZE, "the size of files (`ulimit -f`, LimitFSIZE)");
    require_no_limit(RLIMIT_AS, "address space (`ulimit -v`, LimitAS)");
    os::checked(keep_to_cpus(config.cpus), "cannot keep to the configured cpus");
    ask_for_prompt_turns();
    rlimit files{};
    ::getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
    // Once there are threads, each doubling of the descriptor table stops all that open one, for up to 130 ms.
    const os::Fd grows_the_table(
        ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min(files.rlim_max, usual_descriptors) - 1)));

    std::signal(SIGPIPE, SIG_IGN);
    std::signal(SIGHUP, SIG_IGN);  // A closed terminal or a rotation of logs is no reason to stop.
    sigset_t stop_signals{};
    ::sigaddset(&stop_signals, SIGINT);
    ::sigaddset(&stop_signals, SIGTERM);
    ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
    return stop_signals;
}

}  // namespace

int run_host(const BoxConfig& config, const std::filesystem::path& data) {
    const sigset_t stop_signals = prepare_process(config);
    const HostLog log;
    net::Listener listener(config);
    AddressWatch address(config);
    os::create_folder(data);
    const os::File lock = os::lock_folder(data);  // Before the control plane, which clears etcd's files.
    Control control(config, data, listener);
    CoreWatch cores;
    std::list<LaneThread> lanes;
    for (LaneId lane = 0; lane < config.lanes; ++lane) lanes.emplace_back(config, lane, data, listener, control, cores);
    control.start([&](const MapPtr& map) {
        for (LaneThread& lane : lanes) lane.post(map);
    });

    HeapTrimmer trimmer;
    int signal = 0;
    while ((signal = ::sigtimedwait(&stop_signals, nullptr, &trimmer_interval)) < 0) {
        trimmer.look();
        if (const std::optional<std::string> moved = control.in_touch() ? std::nullopt : address.look()) {
            spdlog::error("this box's address is now {}, so the host stops. Start it again to listen there", *moved);
            control.stop();
            return EXIT_FAILURE;
        }
    }
    if (signal == SIGTERM) {
        spdlog::info("draining before the stop; a second signal stops at once");
        control.drain(patience_of_a_drain, [] { ::kill(::getpid(), SIGINT); });
        ::sigwait(&stop_signals, &signal);
    }
    control.stop();
    return 0;
}

}  // namespace tandem
