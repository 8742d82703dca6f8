// The benchmark's own cluster, in a new folder, and the means to harm it. Only its logs can outlive it.
#pragma once

#include <optional>

#include "bench/loop_disk.hpp"
#include "bench/network.hpp"
#include "bench/rough_machines.hpp"
#include "tools/launch/free_ports.hpp"
#include "tools/launch/local_cluster.hpp"

namespace tandem::bench {

class Testbed {
public:
    explicit Testbed(const Options& options);
    Testbed(const Testbed&) = delete;
    Testbed& operator=(const Testbed&) = delete;
    ~Testbed();

    LocalCluster& cluster() { return cluster_; }
    // The one box that the fault can strike, if it needs preparing before the box starts.
    [[nodiscard]] std::optional<BoxId> prepared_victim() const;

    // Starts the stalls and the shortages of cores that the options ask for.
    void roughen();
    [[nodiscard]] std::vector<pid_t> thieves_of(BoxId box) const;

    // Starts the options' fault. One that ends in a kill starts as a freeze, so that the box says no last words.
    void harm(BoxId box);
    // Ends it: by the kill, or by letting the box carry on.
    void release(BoxId box);

private:
    class Folder {
    public:
        explicit Folder(const Options& options);
        Folder(const Folder&) = delete;
        Folder& operator=(const Folder&) = delete;
        ~Folder();
        [[nodiscard]] const std::filesystem::path& path() const { return path_; }

    private:
        std::filesystem::path path_;
        bool keep_logs_;
    };

    LocalCluster::Options plan(const Options& options);

    const Options& options_;
    Fault fault_;
    CoreShares cores_;
    Folder folder_;
    std::unique_ptr<Network> network_;
    FreePorts ports_;
    std::optional<LoopDisk> disk_;
    LocalCluster cluster_;
    std::list<Thief> thieves_;
    std::optional<Stalls> stalls_;
};

bool ends_in_kill(Fault fault);

}  // namespace tandem::bench
