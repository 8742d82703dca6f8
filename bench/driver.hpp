// One generator thread's clients, clock and measurements. A load is a script that uses it: fill the state, wait for
// the start, send until the stop, await what is missing, audit. No step waits without end.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <tandem/client.hpp>

#include "bench/consoles.hpp"
#include "bench/options.hpp"
#include "bench/popularity.hpp"
#include "bench/storms.hpp"
#include "bench/timeline.hpp"

namespace tandem::bench {

// What a fault is about to touch.
struct Footprint {
    Instant at;
    std::vector<bool> boxes;
    std::vector<Role> shards;
    Layout layout;

    [[nodiscard]] Role role_for(std::string_view process) const { return shards[layout.shard_of(process)]; }
};

// How the conductor and the generators talk to each other.
struct Signals {
    std::string storm_token;  // For --storm-priority. Set before the generators start.
    std::atomic<Instant> start{Instant::max()};
    std::atomic<Instant> stop{Instant::max()};
    std::atomic<bool> abort{false};
    std::atomic<const Footprint*> footprint{nullptr};
    std::atomic<const std::vector<Storm>*> storms{nullptr};  // Set once, before measuring.

    std::atomic<std::uint32_t> ready{0};
    std::atomic<std::uint64_t> sent{0};
    std::atomic<std::uint64_t> saved{0};
    std::atomic<std::uint64_t> records{0};
    std::atomic<Duration> longest_lately{};  // The conductor clears it.

    std::mutex mutex;
    Timeline timeline;
    Instant last_client_move;
    Instant last_console_move;
    std::shared_ptr<const Placement>
        placement;  // For the consoles. Null if they are to be spread without regard to it.
    std::string busiest_process;
    std::vector<std::size_t> client_boxes;  // Where each client that carries inputs is attached.
};

struct Measurements {
    Instant drained;  // When the last acknowledgement and the last record had arrived.
    std::uint64_t client_moves = 0;
    std::uint64_t console_moves = 0;
    std::uint64_t timers_fired = 0;
    Duration latest_timer{};
};

class Driver {
public:
    Driver(const Options& options, const Access& access, Signals& signals, std::uint32_t index);

    [[nodiscard]] const Options& options() const { return options_; }
    // This thread's, among all the threads of all the parts.
    [[nodiscard]] Range share(std::uint32_t total) const;
    std::mt19937_64& random() { return random_; }
    // Inputs to one process must always use the same key.
    Client& client(std::size_t key) { return clients_[key % readings_clients_]; }
    Client& storm_client(std::size_t key) {
        return clients_[clients_.size() - readings_clients_ + key % readings_clients_];
    }
    Consoles& open_consoles(Consoles::OnEvent on_event);
    void name_busiest(std::string process);

    // Outside the timed load: calls `send(0)` to `send(count - 1)`, a few thousand at a time, and awaits the outcomes.
    void send_each(std::string_view what, std::size_t count, const std::function<void(std::size_t)>& send);
    // Calls `ask(place, done)` until `done` has been told, for every place, that nothing is short.
    using Audited = std::function<void(std::string shortfall)>;
    void audit(std::size_t count, const std::function<void(std::size_t, Audited)>& ask);

    Instant await_start();
    // Calls `offer(limit)` again and again until the stop. It sends what is due before `limit`, and returns when it
    // wants to send next.
    void drive(const std::function<Instant(Instant limit)>& offer);
    [[nodiscard]] bool has_room() const { return budget_ > 0; }
    // Awaits every acknowledgement, and every record until `awaited` is zero.
    void drain(const std::function<std::uint64_t()>& awaited, const std::function<std::string()>& describe);

    template <class Message>
    void send(Client& through, std::string_view process, const Message& message, Instant due, std::uint64_t messages) {
        const Sent sent = remember(process, due);
        through.send(process, message, [this, sent](const Outcome& outcome) { acknowledge(outcome, sent); });
        note_input(due, messages);
    }
    template <class Message>
    void send_for_storm(Client& through, std::string_view process, const Message& message, Instant due) {
        through.send(process, message, [this, due](const Outcome& outcome) { acknowledge_for_storm(outcome, due); });
        note_input(due, 0);
    }
    void note_messages(Instant due, std::uint64_t messages) { recent_.at(due).messages += messages; }
    void note_storm_record(Instant due);
    // Empty until they are planned.
    [[nodiscard]] std::span<const Storm> storms() const;
    // `way` is called only for a record that is the slowest of its slot so far.
    void note_record(Instant due, Role of_faulty_box, const std::function<Slowest::Way()>& way = {});
    void note_timers(std::uint64_t fired, Duration latest = {}) {
        measured_.timers_fired += fired;
        measured_.latest_timer = std::max(measured_.latest_timer, latest);
    }
    [[nodiscard]] const Footprint* footprint() const { return signals_.footprint; }

    // Messages carry due times as times of day. The offset is fixed, so a stepped clock changes nothing.
    [[nodiscard]] WallTime wall_time(Instant moment) const { return WallTime(moment.time_since_epoch() + offset_); }
    [[nodiscard]] Instant instant(WallTime time) const { return Instant(time.time_since_epoch() - offset_); }

    Measurements finish();

private:
    // In one word, since a larger callback would cost an allocation for each input.
    struct Sent {
        static constexpr unsigned point_bits = 20;
        std::uint64_t due_us : 64 - point_bits;  // Since the start.
        std::uint64_t point : point_bits;        // The first bits of its process's.
    };

    [[nodiscard]] Sent remember(std::string_view process, Instant due) const;
    void acknowledge(const Outcome& outcome, Sent sent);
    void acknowledge_for_storm(const Outcome& outcome, Instant due);
    void note_saved(const Outcome& outcome);
    void note_input(Instant due, std::uint64_t messages);
    void poll();
    void rest(Instant until);
    void read_consoles_until(Instant until);
    void publish();
    void await(const std::function<std::uint64_t()>& missing, const std::function<std::string()>& describe);
    [[nodiscard]] std::uint64_t pending() const;
    [[nodiscard]] Range own_clients() const;  // Places in Signals::client_boxes.

    const Options& options_;
    const Access& access_;
    Signals& signals_;
    std::uint32_t index_;
    std::mt19937_64 random_;
    Duration offset_;
    std::vector<Client> clients_;  // Those of the readings, and then as many for the storms if they have their own.
    std::size_t readings_clients_ = 0;
    std::optional<Consoles> consoles_;
    std::vector<pollfd> descriptors_;
    Measurements measured_;
    Timeline recent_;  // Since the last publication.
    Instant start_;
    Instant now_;
    std::size_t polled_endpoint_ = 0;
    Instant next_publication_;
    Instant last_client_move_;
    std::int64_t budget_ = 0;  // Inputs that may still be sent in this turn.
    std::uint64_t sent_ = 0;   // These four count from the last publication.
    std::uint64_t saved_ = 0;
    std::uint64_t records_ = 0;
    Duration longest_{};
};

void run_grid(Driver& driver);
void run_national(Driver& driver);
void run_relay(Driver& driver);

}  // namespace tandem::bench
