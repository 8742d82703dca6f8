// Runs every box of a cluster on this machine, each as `tandem host` in a process group of its own.
// No process outlives this object, nor the program that holds it, even if that program is killed.
// Calls for different boxes may come from different threads. Errors are std::runtime_error.
#pragma once

#include <sys/types.h>

#include <boost/json/fwd.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/config/founding.hpp"
#include "tools/launch/installation.hpp"

namespace tandem {

class LocalCluster {
public:
    struct Options {
        std::filesystem::path folder;
        ClusterSpec spec;  // Used only if the folder holds no cluster yet. Otherwise that cluster resumes.
        std::filesystem::path program = this_program();  // The tandem binary.
        // Words before a box's command, such as {"ip", "netns", "exec", "b0"}. They must exec it, not fork it.
        std::function<std::vector<std::string>(BoxId)> prefix;
        std::function<void(BoxConfig&)> adjust;  // Changes each new configuration before it is first used.
        bool share_out_cores = true;  // Waking a node on another core costs several times as much as on the same one.
    };

    // Prepares the folder and starts nothing.
    explicit LocalCluster(Options options);
    LocalCluster(const LocalCluster&) = delete;
    LocalCluster& operator=(const LocalCluster&) = delete;
    ~LocalCluster();

    void start_all();  // Those that are not running.
    void stop_all();   // At once, without draining. Returns when every process is gone.

    void start(BoxId box);
    void use_program(std::filesystem::path program) { options_.program = std::move(program); }  // For later starts.
    void freeze(BoxId box);  // Silence: the box's connections stay open and nothing answers.
    void thaw(BoxId box);
    void kill(BoxId box);     // Returns when all its processes are gone.
    void restart(BoxId box);  // Kills it if it runs, then starts it.
    void wipe(BoxId box);     // Kills it if it runs, then empties its disk.
    // Sends the host SIGTERM, so that it drains first. Returns its waitpid(2) status, or throws at the timeout.
    int shut_down(BoxId box, Duration timeout = std::chrono::seconds(60));

    // Takes in, without starting them, the boxes whose configuration `tandem box add` has put into the folder.
    void find_new_boxes();

    // Until every box that runs here says that the cluster is healthy, and has noticed those that do not run or are
    // frozen. A host that exits by itself meanwhile ends the wait with the last lines of its log.
    void wait_healthy(Duration timeout = std::chrono::seconds(60), const std::function<bool()>& give_up = {}) const;
    [[nodiscard]] bool is_healthy() const { return !find_ailment(); }  // One look of the same.
    [[nodiscard]] std::optional<std::string> find_ailment() const;     // Why it is not healthy.
    // How the box ended, if it did without being told to.
    [[nodiscard]] std::optional<std::string> unexpected_exit(BoxId box) const;

    [[nodiscard]] std::vector<BoxId> boxes() const;
    [[nodiscard]] std::size_t size() const { return boxes_.size(); }
    [[nodiscard]] bool is_running(BoxId box) const;          // A frozen box is running.
    [[nodiscard]] pid_t pid(BoxId box) const;                // The host's, and its group's. Zero if it is not running.
    [[nodiscard]] std::vector<pid_t> pids(BoxId box) const;  // The host, its nodes and its etcd seat.

    [[nodiscard]] const ClusterFolder& folder() const { return folder_; }
    [[nodiscard]] const ClusterFile& cluster_file() const { return cluster_file_; }
    [[nodiscard]] const BoxConfig& config(BoxId box) const;
    [[nodiscard]] const std::string& name(BoxId box) const { return config(box).boxes[box].name; }
    [[nodiscard]] std::string endpoint(BoxId box) const { return endpoint_of(config(box).boxes[box]); }
    [[nodiscard]] BoxId box_named(std::string_view name) const;
    [[nodiscard]] std::filesystem::path data(BoxId box) const { return folder_.data(name(box)); }
    [[nodiscard]] std::filesystem::path log(BoxId box) const { return folder_.log(name(box)); }
    [[nodiscard]] std::string log_tail(BoxId box) const;

private:
    struct LocalBox;
    [[nodiscard]] LocalBox& at(BoxId box) const;
    [[nodiscard]] bool is_healthy(const boost::json::value& status) const;

    Options options_;
    ClusterFolder folder_;
    ClusterFile cluster_file_;
    std::vector<std::unique_ptr<LocalBox>> boxes_;
};

}  // namespace tandem
