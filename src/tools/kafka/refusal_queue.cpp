#include "tools/kafka/refusal_queue.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "module/schema/json_reader.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view has_all_kind = "queued";
// Each reading costs a commit on every shard, so they come often only after a refusal or a parked process.
constexpr Duration usual_interval = 10s;
constexpr Duration watchful_interval = 500ms;
constexpr Duration watchful_time = 10min;

}  // namespace

RefusalQueue::RefusalQueue(const InOptions& options, std::int32_t partition, std::string history, PatientClient& client,
                           RefusedTopic& refused, const RecordFinder& finder)
    : options_(options),
      partition_(partition),
      path_(fmt::format("/v1/producers/{}/refusals", rest::percent_encode(producer_of(options, partition)))),
      history_(std::move(history)),
      client_(client),
      refused_(refused),
      finder_(finder),
      marks_(options, partition, client) {}

void RefusalQueue::ask_for_it() {
    const rest::Response response = client_.call({"PUT", path_, "{}"});
    is_kept_ = response.ok();
    // A box of 0.6 has no such route, and a later one answers 409 until the upgrade.
    if (!is_kept_ && response.status != 404 && response.status != 409)
        throw std::runtime_error(fmt::format("the refusals of partition {}: {}", partition_, response.problem()));
}

void RefusalQueue::open(bool may_lack_some) {
    ask_for_it();
    has_all_ = is_kept_ && marks_.read(has_all_kind) != 0;
    if (!may_lack_some) note_caught_up();
}

void RefusalQueue::note_caught_up() {
    if (!is_kept_ || has_all_) return;
    marks_.raise(has_all_kind, 1);
    has_all_ = true;
}

bool RefusalQueue::will_tell_of(std::string_view process) {
    watchful_until_ = steady_now() + watchful_time;
    if (!is_kept_ && awaited_processes_.emplace(process).second) {
        log("Partition {} of {} waits for {}, which is parked. After `tandem upgrade`, the bridge need not wait.",
            partition_, options_.topic, process);
    }
    return is_kept_;
}

bool RefusalQueue::needs_copy(std::int64_t offset) {
    if (!is_kept_) return true;
    watchful_until_ = steady_now() + watchful_time;
    return copied_.erase(offset) == 0 && copied_.insert(offset).second;
}

void RefusalQueue::drain_if_due(std::uint64_t unfed) {
    const Instant now = steady_now();
    if (drained_at_ > now - (now < watchful_until_ ? watchful_interval : usual_interval)) return;
    if (!is_kept_) ask_for_it();
    while (is_kept_ && drain_page(unfed)) watchful_until_ = steady_now() + watchful_time;
    drained_at_ = steady_now();
}

std::string RefusalQueue::ask(rest::Request request) {
    request.headers["Tandem-History"] = history_;
    std::optional<rest::Response> response = client_.try_to_call(request);
    if (!response) return {};
    if (response->status == 404 || response->status == 409 || response->status == 410) throw WentBack();
    if (!response->ok()) throw std::runtime_error(response->problem());
    return std::move(response->body);
}

bool RefusalQueue::drain_page(std::uint64_t unfed) {
    const std::string page = ask({.target = path_});
    if (page.empty()) return false;
    std::map<std::int64_t, Queued> by_offset;
    std::string through;
    bool has_any = false;
    // A body can be nested deeper than a parser goes, and its numbers must stay as they are.
    schema::JsonReader json(page, page.size());
    const auto read_refusal = [&] {
        has_any = true;
        Queued queued;
        std::int64_t offset = 0;
        bool is_by_handler = false;
        json.object([&](std::string_view key) {
            if (key == "process") return static_cast<void>(queued.process = json.string());
            if (key == "detail") return static_cast<void>(queued.why = json.string());
            if (key == "cause") return static_cast<void>(is_by_handler = json.string() == "handler");
            if (key == "seq") return static_cast<void>(offset = std::stoll(std::string(json.number())) - 1);
            const bool is_body = key == "body";
            const std::string_view value = json.skip();
            if (is_body) queued.value = value;
        });
        if (!is_by_handler || copied_.erase(offset) != 0) return;
        if (std::cmp_greater_equal(offset, unfed)) copied_.insert(offset);
        by_offset[offset] = std::move(queued);
    };
    json.object([&](std::string_view key) {
        if (key == "through") return static_cast<void>(through = json.string());
        key == "refusals" ? json.array(read_refusal) : static_cast<void>(json.skip());
    });
    if (!has_any) return false;
    copy(by_offset);
    return !ask({"POST", path_ + "/ack", boost::json::serialize(boost::json::object{{"through", through}})}).empty();
}

void RefusalQueue::copy(const std::map<std::int64_t, Queued>& by_offset) {
    for (auto next = by_offset.begin(); next != by_offset.end();) {
        const std::int64_t first = next->first;
        const std::int64_t last = std::prev(by_offset.upper_bound(first + RecordFinder::most_records))->first;
        const std::vector<Record> records = finder_.find_from(partition_, first, last, client_);
        std::vector<RefusedTopic::Refusal> refusals;
        for (const auto end = by_offset.upper_bound(records.empty() ? first : records.back()->offset); next != end;
             ++next) {
            const auto& [offset, queued] = *next;
            const auto found = std::ranges::lower_bound(records, offset, {}, &rd_kafka_message_t::offset);
            refusals.push_back(
                found != records.end() && (*found)->offset == offset
                    ? RefusedTopic::refusal_of(**found, queued.why)
                    : RefusedTopic::Refusal{partition_, offset, queued.process, queued.value, queued.why});
        }
        refused_.take(refusals, client_);
    }
}

}  // namespace tandem::kafka
