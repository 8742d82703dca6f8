#include "bench/testbed.hpp"

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <thread>

#include "base/os/cpu_clock.hpp"
#include "base/os/error.hpp"
#include "bench/usage.hpp"

namespace tandem::bench {
namespace {

constexpr BoxId box_with_loop_disk = 0;

// It leads the box's busiest shard.
void kill_busiest_node(std::vector<pid_t> programs) {
    std::erase_if(programs, [](pid_t each) { return !is_node(each); });
    if (programs.empty()) throw std::runtime_error("the box has no node to kill");
    os::checked(::kill(std::ranges::max(programs, {}, os::cpu_time_of_process), SIGKILL), "cannot kill a node");
}

}  // namespace

bool ends_in_kill(Fault fault) {
    return fault == Fault::kill || fault == Fault::kill_two || fault == Fault::rejoin || fault == Fault::zone;
}

Testbed::Folder::Folder(const Options& options) : keep_logs_(!options.dir.empty()) {
    const std::filesystem::path parent = keep_logs_ ? options.dir : std::filesystem::temp_directory_path();
    std::filesystem::create_directories(parent);
    std::string name = std::filesystem::absolute(parent) / "tandem-bench-XXXXXX";
    os::checked(::mkdtemp(name.data()) == nullptr ? -1 : 0, "cannot make a folder in {}", parent.string());
    path_ = name;
}

Testbed::Folder::~Folder() {
    const bool has_failed = std::uncaught_exceptions() > 0;
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(path_, ignored)) {
        const bool is_kept = entry.path().extension() == ".log" && (keep_logs_ || has_failed);
        if (!is_kept) std::filesystem::remove_all(entry, ignored);
    }
    if (!std::filesystem::remove(path_, ignored)) fmt::print(stderr, "The boxes' logs are in {}\n", path_.string());
}

Testbed::Testbed(const Options& options)
    : options_(options),
      fault_(options.fault),
      cores_(options),
      folder_(options),
      network_(has_private_network(options) ? std::make_unique<Network>(options.boxes) : nullptr),
      ports_(std::size_t{ports_per_box} * options.boxes),
      cluster_(plan(options)) {
    if (fault_ == Fault::disk) disk_.emplace(cluster_.data(box_with_loop_disk));
    if (options.zone_round_trip != Duration{}) network_->part_zones(options.zones, options.zone_round_trip);
    if (options.link_mb != 0) network_->narrow_links(options.link_mb * 1e6, packet_overhead(options));
    cluster_.start_all();
}

void Testbed::roughen() {
    if (options_.stall_gap != Duration{}) stalls_.emplace(options_, cluster_);
    if (options_.short_boxes == 0) return;
    for (const BoxId box : cluster_.boxes()) {
        for (const int cpu : cores_.of(box)) thieves_.emplace_back(options_, box, cpu);
    }
}

std::vector<pid_t> Testbed::thieves_of(BoxId box) const {
    std::vector<pid_t> ids;
    for (const Thief& thief : thieves_) {
        if (thief.box() == box) ids.push_back(thief.id());
    }
    return ids;
}

Testbed::~Testbed() {
    if (disk_) disk_->thaw();
}

LocalCluster::Options Testbed::plan(const Options& options) {
    LocalCluster::Options plan{.folder = folder_.path()};
    plan.program = options.program;
    plan.spec = {.boxes = loopback_boxes(options.boxes, ports_.first()),
                 .nodes = options.nodes,
                 .shards = options.shards,
                 .lanes = options.lanes,
                 .module = module_of(options.load)};
    plan.spec.has_sealing_key = false;  // The program may be an earlier release.
    plan.spec.spares = static_cast<std::uint8_t>(options.spares);
    plan.spec.memory_bytes = options.memory_bytes;
    if (options.journal_bytes != 0) plan.spec.journal_bytes = options.journal_bytes;
    for (BoxId box = 0; options.zones != 0 && box < options.boxes; ++box)
        plan.spec.boxes[box].zone = fmt::format("z{}", box % options.zones);
    if (network_) {
        // With addresses of their own, the boxes would each be given the lanes of a whole machine.
        if (options.lanes == 0) plan.spec.lanes = choose_lanes(plan.spec);
        for (BoxId box = 0; box < options.boxes; ++box) plan.spec.boxes[box].address = Network::address(box);
        plan.prefix = [this](BoxId box) { return network_->enter(box); };
    }
    plan.share_out_cores = options.pin && options.box_cores == 0;
    plan.adjust = [this](BoxConfig& config) { config.cpus = cores_.of(config.self); };
    return plan;
}

std::optional<BoxId> Testbed::prepared_victim() const {
    return disk_ ? std::optional(box_with_loop_disk) : std::nullopt;
}

void Testbed::harm(BoxId box) {
    if (stalls_) stalls_->spare(box);
    if (is_in_network(fault_)) return network_->impair(box, fault_);
    if (disk_) return disk_->freeze();
    if (fault_ == Fault::node) return kill_busiest_node(cluster_.pids(box));
    cluster_.freeze(box);
}

void Testbed::release(BoxId box) {
    if (is_in_network(fault_)) {
        network_->mend(box);
    } else if (disk_) {
        disk_->thaw();
    } else if (ends_in_kill(fault_)) {
        cluster_.kill(box);
    } else {
        cluster_.thaw(box);
    }
    if (stalls_) stalls_->resume(box);
}

}  // namespace tandem::bench
