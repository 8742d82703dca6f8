// A host's control plane: it keeps the map, the cluster's clock, the modules and this box's seat in etcd.
// Every method may be called from any thread and returns at once. Callbacks run on the control thread, which also sends
// the heartbeats, so they must only hand work on. Each `done` is called once, unless the Control is destroyed first.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/clock_reading.hpp"
#include "base/ids.hpp"
#include "cluster/coordinator/changes.hpp"
#include "cluster/lane_report.hpp"
#include "cluster/load.hpp"
#include "cluster/map/map.hpp"
#include "control/client_waits.hpp"
#include "control/history/history.hpp"
#include "io/config/box_config.hpp"

namespace tandem {

namespace net {
class Listener;
}

class WorkBook;

struct StoredModule {
    std::string name;  // The hash of its file, in 16 hex digits.
    std::filesystem::path file;
    std::string description;  // What `tandem describe-module` printed.
};
using StoredModulePtr = std::shared_ptr<const StoredModule>;

// A module that a cluster has run was checked when it entered, perhaps by an earlier version's rules.
enum class ModuleOrigin : std::uint8_t { user, cluster };

struct UploadResult {
    ChangeResult::Kind kind = ChangeResult::Kind::made;
    std::string detail;
    StoredModulePtr module;  // If it was stored.
};

class Control {
public:
    // Starts nothing yet. Throws std::runtime_error if the data folder cannot be used or is another box's.
    // `config` and `listener` must outlive this.
    Control(const BoxConfig& config, const std::filesystem::path& data, net::Listener& listener);
    Control(const Control&) = delete;
    Control& operator=(const Control&) = delete;
    ~Control();

    // Call once, when the lanes can take a map. Maps come in version order, though some may be skipped. Each is synced
    // to this box's disk, carries this incarnation, and runs only modules that `module` has. The listener already
    // knows the addresses in it.
    void start(std::function<void(MapPtr)> on_map);
    // No callback runs after this returns, and this box's seat is gone. The other methods stay safe to call.
    void stop();

    [[nodiscard]] std::uint64_t incarnation() const;
    // These three cost a clock read and an atomic load or two. The cluster's time can step back a little.
    [[nodiscard]] ClockReading read_clock() const;
    [[nodiscard]] WallTime now() const;
    [[nodiscard]] bool in_touch() const;
    // The newest that this box has seen, or found on its disk, even if it may not act on it. Null if there is none.
    [[nodiscard]] MapPtr last_known_map() const;

    // As in Ports.
    void ping(BoxId box, Instant stamp);
    [[nodiscard]] Instant answered_ping(BoxId box) const;

    void report(LaneId lane, LaneReport report);
    void report(LaneId lane, LaneFigures figures);
    // `threads` are those that do the lane's work: its own, its gateway's and its nodes'.
    void report(LaneId lane, LoadFigures load, std::vector<pid_t> threads);
    // Whether somebody has just asked for the status, at any box.
    [[nodiscard]] bool is_watched() const;
    void note_shards_time(WallTime time);
    // From that lane's gateway.
    void report(LaneId lane, const ClientWaits& waits);
    [[nodiscard]] WorkBook& work() const;
    // The status shows it, once, until this host restarts.
    void raise_alert(std::string text);

    // DATA/modules, in which a module is NAME.so.
    [[nodiscard]] const std::filesystem::path& module_folder() const;
    // Null unless the module is on this box and has been checked.
    [[nodiscard]] StoredModulePtr module(const std::string& name) const;
    // Checks the module and puts it on the disk of every live box. It does not change the map: BeginDeploy does.
    void upload_module(std::string bytes, ModuleOrigin origin, std::function<void(UploadResult)> done);

    // Ends within about twelve seconds. A Recover works even when etcd has no quorum.
    void change(change::Any change, std::function<void(ChangeResult)> done, ChangeTerms terms = {});

    // A JSON object, described in docs/status.md. Ends within a third of a second, whatever state the cluster is in.
    void status(std::function<void(std::string json)> done);

    // Adds to the cluster's history. Calls `done` once this box's disk has it, or has failed or proved stuck.
    void record(OperatorAction action, std::function<void()> done);
    // The status of every box shows it within a few seconds.
    void note_backup(LastBackup backup);
    // A JSON object, described in docs/history.md. It is read from this box's own copy, so it needs no other box.
    void history(WallTime since, std::function<void(std::string json)> done);

    // As LedgerKeeper's `gather`, `gather_since` and `inherit`.
    void gather_erasures(std::uint64_t map_version, OnErasures done);
    void gather_erasures_since(std::uint64_t map_version, OnErasures done);
    void inherit_erasures(std::vector<LedgerEntry> entries, std::function<void()> done);

    // Moves every copy off this box ahead of a stop. Ends when that is done, when it cannot be done (too few boxes
    // would be left, or the cluster is out of reach), or when it stands still (see Departure).
    // The box serves again once it is restarted.
    void drain(Duration patience, std::function<void()> done);

private:
    class Plane;
    std::unique_ptr<Plane> plane_;
};

}  // namespace tandem
