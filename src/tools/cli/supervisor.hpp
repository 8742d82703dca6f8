// The process behind `tandem up`. There is at most one for a folder, and the boxes end when it does, however it does.
// It leaves a dead box dead until it is asked, since a local cluster is where people try out failures.
#pragma once

#include <csignal>
#include <optional>

#include "base/os/file.hpp"
#include "tools/launch/local_cluster.hpp"

namespace tandem::cli {

class Supervisor {
public:
    static constexpr int revive_signal = SIGUSR1;  // Starts every box of the folder that is not running.
    static constexpr Duration time_to_start = std::chrono::seconds(60);
    enum class Start : std::uint8_t { healthy, unhealthy, interrupted };

    // Never call this from the supervisor itself, which would lose its lock.
    static std::optional<pid_t> find(const ClusterFolder& folder);

    // Takes over the process's signals, so create it before any thread.
    Supervisor(const ClusterFolder& folder, const ClusterSpec& spec);
    Supervisor(const Supervisor&) = delete;
    Supervisor& operator=(const Supervisor&) = delete;
    ~Supervisor();

    Start start();
    // Until SIGINT or SIGTERM. Throws when the last box has ended.
    void run();

private:
    [[nodiscard]] int next_signal(Duration timeout) const;
    void start_boxes();
    void bury_ended_boxes();
    [[nodiscard]] std::filesystem::path pid_file(BoxId box) const;

    sigset_t signals_;
    os::File lock_;
    LocalCluster cluster_;
};

}  // namespace tandem::cli
