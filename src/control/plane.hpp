// The control thread. It runs the agent and the logic of etcd's seats, and hands all that could wait on a disk, on etcd
// or on a large transfer to other threads, so that a heartbeat is never late on their account.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "control/change_desk.hpp"
#include "control/departure.hpp"
#include "control/errands.hpp"
#include "control/expulsion.hpp"
#include "control/map_journal.hpp"
#include "control/surroundings.hpp"
#include "io/config/founding_mark.hpp"
#include "io/etcd/map_store.hpp"

namespace tandem {

// The public methods are those of Control.
class Control::Plane : private AgentShell, private net::LinkHandler {
public:
    Plane(const BoxConfig& config, const std::filesystem::path& data, net::Listener& listener);
    Plane(const Plane&) = delete;
    Plane& operator=(const Plane&) = delete;
    ~Plane() override { stop(); }

    void start(std::function<void(MapPtr)> on_map);
    void stop();
    void report(LaneId lane, LaneReport report);
    void ping(BoxId box, Instant stamp);
    [[nodiscard]] Instant answered_ping(BoxId box) const { return answered_pings_[box].load(); }
    void change(change::Any change, std::function<void(ChangeResult)> done, ChangeTerms terms);
    void status(std::function<void(std::string)> done);
    void drain(Duration patience, std::function<void()> done);

    [[nodiscard]] std::uint64_t incarnation() const { return incarnation_; }
    void note_shards_time(WallTime time);
    [[nodiscard]] ClockReading read_clock() const {
        const Duration stepped = clock_stepped_;
        return {WallTime(steady_now().time_since_epoch() + clock_offset_.load() + stepped), stepped};
    }
    [[nodiscard]] WallTime now() const { return read_clock().time; }
    [[nodiscard]] bool in_touch() const { return steady_now() < in_touch_until_.load(); }
    [[nodiscard]] MapPtr last_known_map() const;
    [[nodiscard]] const ModuleStore& modules() const { return modules_; }
    Errands& errands() { return errands_; }

private:
    void send(BoxId to, ByteView frame) override;
    void try_swap(std::uint64_t expected, std::uint64_t version, Blob bytes) override;
    void journal(MapPtr map, Blob bytes) override;
    void adopt(MapPtr map) override;
    void on_change_done(std::uint64_t id, std::optional<std::string> refusal) override;
    void on_pong(BoxId from, Instant stamp) override { answered_pings_[from] = std::max(stamp, answered_ping(from)); }
    void note(std::string_view line) override;

    void on_packet(Endpoint from, ByteView packet) override;
    void on_link_fault(Endpoint peer, net::LinkFault fault) override;

    // Runs `work` on the control thread, and then a turn.
    void post(std::function<void()> work);
    [[nodiscard]] wire::Fixed64 origin() const;
    // False if the sender's map descends from another first founding than ours.
    bool is_kin(BoxId sender, wire::Fixed64 its_origin);
    void on_removed_box(BoxId box, ByteView packet, Instant now);
    void on_expelled(BoxId by, ByteView map, Instant now);
    void leave_mark();
    void stamp_once_admitted(const Map& journaled);
    void overwrite_clear_headers(const Map& journaled, ByteView bytes);
    void turn();
    void take_lane_reports(Instant now);
    void notice_newest_map();
    void notice_modules(Instant now);
    void notice_unheard(Instant now);
    void hand_over_map();
    void depart(Instant now);
    [[nodiscard]] Surroundings surroundings(Instant moment);
    [[nodiscard]] ClusterView view();

    Loop loop_{"control", Loop::Priority::urgent};
    Loop disk_{"map-journal", Loop::Priority::urgent};
    const BoxConfig& config_;
    const std::string trust_;  // For the status.
    net::Listener& listener_;
    std::uint64_t incarnation_;
    MapJournal journal_;
    mutable std::mutex last_known_mutex_;
    MapPtr last_known_map_;
    FoundingMark mark_;
    std::optional<std::filesystem::path> found_mark_;  // At the start.
    bool has_run_;                                     // The cluster, before this start.
    bool cannot_mark_;                                 // And nothing else says whether the cluster has run.
    std::filesystem::path data_;
    bool is_stamped_;      // For the disk's thread.
    bool marked_ = false;  // For the disk's thread.
    // In the map that was journaled last. Only the disk's thread uses it.
    std::ptrdiff_t sealed_headers_ = 0;
    ModuleStore modules_;
    MapPtr first_map_;
    PumpedLinks<control_frame::Any> links_;
    Agent agent_;
    etcd::MapStore store_;
    BoxSearch search_;
    ChangeDesk desk_;
    Departure departure_;
    Expulsions expulsions_{config_.self};
    Errands errands_;
    boost::asio::steady_timer timer_{loop_.context()};
    Instant timer_due_ = Instant::max();
    Instant usage_due_;

    std::function<void(MapPtr)> on_map_;  // Empty until the start.
    MapPtr noticed_;
    std::set<BoxId> strangers_;
    bool began_again_ = false;  // This box is among founders that started empty while another box had data.
    bool has_served_ = false;
    MapPtr has_modules_for_;
    MapPtr awaiting_modules_;
    std::uint64_t adopted_version_ = 0;
    std::vector<std::function<void()>> on_drained_;

    std::mutex reports_mutex_;
    std::vector<std::optional<LaneReport>> reports_;  // By lane.
    std::atomic<Duration> clock_offset_;  // Without the steps, so that no thread sees the time jump before the step.
    std::atomic<Duration> clock_stepped_{};
    ClockSteps clock_steps_;
    WallTime map_time_;     // When a box last changed its state.
    WallTime shards_time_;  // The latest that a copy on this box has had.
    std::atomic<Instant> in_touch_until_{};
    std::vector<std::atomic<Instant>> answered_pings_{std::size_t{std::numeric_limits<BoxId>::max()} + 1};
};

}  // namespace tandem
