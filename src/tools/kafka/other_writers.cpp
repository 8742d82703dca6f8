#include "tools/kafka/other_writers.hpp"

#include "client/rest/stream_id.hpp"
#include "module/schema/json_reader.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr Duration beat_interval = 50ms;
constexpr Duration shortest_freeze = 800ms;
constexpr Duration time_for_other_writer = 5s;
constexpr Duration longest_stall = 1min;
constexpr Duration tail_reading_interval = 1s;

std::string number_in(std::string_view record_json) {
    std::string number;
    schema::JsonReader json(record_json, record_json.size());
    json.object([&](std::string_view key) {
        if (key == "number") return static_cast<void>(number = json.number());
        json.skip();
    });
    return number;
}

}  // namespace

FreezeWatch::FreezeWatch()
    : last_beat_(steady_now()), thread_([this](const std::stop_token& stop) {
          for (; !stop.stop_requested(); std::this_thread::sleep_for(beat_interval)) beat();
      }) {}

void FreezeWatch::beat() {
    const Instant now = steady_now();
    if (now - last_beat_.load() >= shortest_freeze) has_been_frozen_ = true;
    if (now - last_beat_.load() >= beat_interval) last_beat_ = now;
}

bool FreezeWatch::has_been_frozen() {
    beat();  // The caller may be the first thread to wake.
    return has_been_frozen_ && has_been_frozen_.exchange(false);
}

OtherWriters::Verdict OtherWriters::judge(const std::string& whole_id, std::string_view record_json) {
    // After a restore, what seemed to be another cluster's bridge can turn out to be this one's successor.
    const bool has_joined_other = other_clusters_.erase(std::string(rest::stream_id::cluster_in(whole_id))) != 0;
    if (freeze_watch_.has_been_frozen() || has_joined_other) {
        doubt_ = std::max(doubt_, Doubt::may_be_replaced);
        waits_until_.reset();
    }
    std::set<std::string>& ids = written_.all;
    if (doubt_ == Doubt::none && ids.empty()) return Verdict::unwritten;
    const std::string id(rest::stream_id::place_in(whole_id));
    ids.erase(ids.begin(), ids.lower_bound(id));
    const bool is_place_taken = !ids.empty() && ids.begin()->starts_with(id);
    const bool is_written = is_place_taken && (ids.contains(id) || ids.contains(id + number_in(record_json)));
    if (doubt_ != Doubt::none && !is_written && steady_now() >= next_reading_) {
        read_topic(whole_id);
        return Verdict::ask_again;  // It may have been frozen meanwhile.
    }
    if (!is_written) return doubt_ == Doubt::none ? Verdict::unwritten : Verdict::ask_again;
    ids.erase(id);
    waits_until_.reset();
    return Verdict::written;
}

void OtherWriters::start_again() {
    doubt_ = std::max(doubt_, Doubt::may_follow_another);
    written_ = {};
    stalled_since_.reset();
    waits_until_.reset();
}

void OtherWriters::read_topic(const std::string& whole_id) {
    const Instant began = steady_now();
    const std::string earlier = std::exchange(written_, find_written_ids(options_, whole_id)).latest_of_source;
    other_clusters_.merge(written_.other_clusters);
    if (written_.has_stalled && !stalled_since_) stalled_since_ = began;
    if (written_.latest_of_source > earlier) {
        waits_until_.reset();
        // The first reading cannot tell a bridge that was killed from one that is at work.
        if (!earlier.empty() && std::exchange(doubt_, Doubt::stands_by) != Doubt::stands_by)
            log("Another bridge is writing these records, so this one stands by.");
    } else if (doubt_ == Doubt::stands_by && !written_.are_all_read) {
        waits_until_.reset();  // In an outage of Kafka's, the other bridge waits too.
    } else if (written_.has_stalled && began - *stalled_since_ < longest_stall) {
        next_reading_ = began + tail_reading_interval;
    } else if (doubt_ == Doubt::may_follow_another || began >= waits_until_.value_or(Instant::max())) {
        if (std::exchange(doubt_, Doubt::none) == Doubt::stands_by) log("The other bridge has stopped writing.");
    } else if (!waits_until_) {
        waits_until_ = began + time_for_other_writer;
    }
    written_.latest_of_source = std::max(written_.latest_of_source, earlier);
    if (doubt_ >= Doubt::may_be_replaced) next_reading_ = began + tail_reading_interval;
}

}  // namespace tandem::kafka
