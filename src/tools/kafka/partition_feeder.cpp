#include "tools/kafka/partition_feeder.hpp"

#include <fmt/format.h>

#include <set>

#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"
#include "module/schema/utf8.hpp"
#include "tools/kafka/batches.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t largest_value = std::size_t{1} << 20U;
constexpr Duration idle_check_interval = 10s;  // Each check costs a commit on every shard.
constexpr Duration parked_check_interval = 1s;
// Asking after all waiting records takes about 10 kB a second, and comes round long before a refusal is forgotten.
constexpr Duration sweep_interval_per_byte = 100us;
constexpr Duration longest_sweep_interval = 2min;
constexpr const char* answer_is_forgotten = "perhaps: a handler has had it, and its answer is forgotten";

std::string process_for(std::string_view pattern, const rd_kafka_message_t& record) {
    constexpr std::string_view key = "$key";
    constexpr std::string_view partition = "$partition";
    std::string name;
    for (std::size_t at = 0; (at = pattern.find('$')) != std::string_view::npos;) {
        name += pattern.substr(0, at);
        pattern.remove_prefix(at);
        const bool is_key = pattern.starts_with(key);
        if (is_key && record.key_len == 0) throw schema::JsonError("it has no key");
        is_key ? name.append(key_of(record).substr(0, longest_key)) : name.append(std::to_string(record.partition));
        pattern.remove_prefix(is_key ? key.size() : partition.size());
    }
    if (!schema::is_utf8(name)) throw schema::JsonError("its key is not UTF-8");
    return name.append(pattern);
}

// It must be exactly one value, or it could add members to its line, or lines to the batch.
std::string_view body_in(const rd_kafka_message_t& record) {
    if (record.len > largest_value) throw schema::JsonError("its value is over the limit of 1 MiB");
    schema::JsonReader reader(value_of(record), schema::max_input_depth);
    if (reader.at_end()) return {};
    const std::string_view body = reader.skip();
    reader.expect_end();
    return body;
}

void append_count(std::string_view lead_in, std::uint64_t count, Buffer& out) {
    const fmt::format_int digits(count);
    out.append(lead_in);
    out.append({digits.data(), digits.size()});
}

std::string detail_in(const boost::json::object& answer) {
    return std::string(answer.at(answer.contains("detail") ? "detail" : "status").as_string());
}

}  // namespace

PartitionFeeder::PartitionFeeder(const InOptions& options, std::int32_t partition, const PositionRead& from,
                                 PatientClient& client, RefusedTopic& refused, const RecordFinder& finder,
                                 Duration refusals_last)
    : options_(options),
      partition_(partition),
      producer_(producer_of(options, partition)),
      client_(client),
      refused_(refused),
      finder_(finder),
      refusals_last_(refusals_last),
      copied_(producer_, client),
      timeline_(from.timeline),
      history_(from.history),
      position_(from.position),
      fed_through_(from.position) {
    Buffer type;
    schema::append_json_string(options.message, type);
    Buffer producer;
    schema::append_json_string(producer_, producer);
    line_start_ = fmt::format(R"({{"type":{},"producer":{},"to":)", type.view(), producer.view());
    blank_start_ = fmt::format(R"({{"blank":true,"producer":{},"to":)", producer.view());
}

void PartitionFeeder::add_input(const rd_kafka_message_t& record) {
    try {
        open_.push_back({&record, process_for(options_.to, record), body_in(record)});
    } catch (const schema::JsonError& error) {
        refusals_.push_back({&record, error.what()});
    }
}

void PartitionFeeder::feed(const std::vector<Record>& records) {
    for (const Record& record : records) {
        add_input(*record);
        if (!refusals_.empty() && options_.refused_to.empty()) break;
    }
    // A later input makes the process take an earlier number for a repeat, so a refusal is written down before it.
    if (!options_.refused_to.empty()) refused_.take(std::exchange(refusals_, {}), client_);
    while (!open_.empty()) {
        fill_batch();
        const std::string body = try_to_post(batch_.view()).value_or("");
        std::string_view answers = body;
        bool has_progress = false;
        for (Input& input : open_) {
            const std::string_view answer = input.line.empty() ? "" : take_answer(answers);
            const bool was_blank = !input.why_refused.empty();
            if (!answer.empty() && settle(input, answer)) input.record = nullptr;
            has_progress |= input.record == nullptr || (!was_blank && !input.why_refused.empty());
        }
        std::erase_if(open_, [](const Input& input) { return input.record == nullptr; });
        if (!options_.refused_to.empty()) {
            refused_.take(std::exchange(refusals_, {}), client_);
        } else if (!refusals_.empty()) {  // All before the first bad record are applied, and then the bridge stops.
            const auto offset_of = [](const RefusedTopic::Refusal& refusal) { return refusal.record->offset; };
            const std::int64_t bad = offset_of(std::ranges::min(refusals_, {}, offset_of));
            std::erase_if(open_, [&](const Input& input) { return input.record->offset > bad; });
        }
        // One process can hold up the partition until the cluster has forgotten what another has refused.
        if (!open_.empty() && !parked_.empty() && steady_now() - asked_after_parked_at_ >= parked_check_interval) {
            ask_after_parked();
            store_marks(position_);
        }
        client_.pause(has_progress ? 0ms : 50ms);
    }
    refused_.take(refusals_, client_);
    if (!records.empty()) fed_through_ = static_cast<std::uint64_t>(records.back()->offset) + 1;
}

std::optional<std::string> PartitionFeeder::try_to_post(std::string_view batch) {
    const rest::Request request{"POST",
                                "/v1/inputs",
                                std::string(batch),
                                {{"Accept", "application/x-ndjson;replies=immediate"}, {"Tandem-History", history_}}};
    posted_at_ = steady_now();
    std::optional<rest::Response> response = client_.try_to_call(request);
    if (!response) {
        // A cluster answers 503 for good to the mark of one that has parted from it.
        if (read_position_and_timeline(client_, producer_).timeline != timeline_) throw WentBack();
        return std::nullopt;
    }
    if (response->status == 410) throw WentBack();
    if (!response->ok()) throw std::runtime_error(response->problem());
    return std::move(response->body);
}

std::string PartitionFeeder::post(std::string_view batch) {
    while (true) {
        if (std::optional<std::string> answers = try_to_post(batch)) return std::move(*answers);
    }
}

// Each line names its process's number before, and the position. With both the shard knows that it has missed nothing.
void PartitionFeeder::fill_batch() {
    // A process can tell a blank from an input for certain only while that is its latest number.
    constexpr std::uint64_t behind_a_blank = UINT64_MAX;
    batch_.clear();
    boost::unordered_flat_map<std::string_view, std::uint64_t> latest(open_.size());
    std::vector<std::size_t> ends;
    for (Input& input : open_) {
        std::uint64_t& before = latest[input.to];
        if (batch_.size() <= most_batch_bytes && before != behind_a_blank) {
            std::uint64_t after = std::exchange(before, input.why_refused.empty() ? input.number() : behind_a_blank);
            input.follows_unanswered = after != 0;
            if (const auto known = after == 0 ? applied_.find(input.to) : applied_.end(); known != applied_.end())
                after = known->second < input.number() ? known->second : 0;
            append_line(input, after);
        }
        ends.push_back(batch_.size());
    }
    for (std::size_t place = 0, start = 0; place < open_.size(); start = ends[place++])
        open_[place].line = batch_.view().substr(start, ends[place] - start);
}

void PartitionFeeder::append_line(const Input& input, std::uint64_t after) {
    const bool is_blank = !input.why_refused.empty();
    const std::string_view body = is_blank ? "" : input.body;
    batch_.append(is_blank ? blank_start_ : line_start_);
    schema::append_json_string(input.to, batch_);
    append_count(R"(,"seq":)", input.number(), batch_);
    append_count(R"(,"after":)", after, batch_);
    append_count(R"(,"position":)", position_, batch_);
    if (!body.empty()) batch_.append(R"(,"body":)");
    batch_.append(body);
    char* const end = batch_.data() + batch_.size();
    std::replace(end - body.size(), end, '\n', ' ');  // In valid JSON, that is only ever white space.
    batch_.append("}\n");
}

void PartitionFeeder::note_applied(const Input& input) {
    std::uint64_t& latest = applied_[input.to];
    latest = std::max(latest, input.number());
}

void PartitionFeeder::note_parked(const Input& input) {
    auto& [process, inputs] = *parked_.try_emplace(input.to).first;
    const std::int64_t offset = input.record->offset;
    inputs.insert(std::ranges::upper_bound(inputs, offset, {}, &ParkedInput::offset),
                  {offset, std::string(input.line), posted_at_, process});
}

// For each number that the cluster keeps as a refusal, which it also does of a record that was dropped or erased.
void PartitionFeeder::mark(std::string_view process, std::uint64_t number) {
    if (!options_.refused_to.empty()) copied_.note(std::string(process), number);
}

void PartitionFeeder::note_perhaps_refused(const Input& input) {
    if (copied_.covers(input.to, input.number())) return;
    log("A handler has had {}, and may have refused it.", place_of_record(options_, *input.record));
    if (options_.refused_to.empty()) return;
    refusals_.push_back({input.record, answer_is_forgotten});
    mark(input.to, input.number());
}

bool PartitionFeeder::settle(Input& input, std::string_view answer) {
    if (const Taken taken = taken_in(answer); taken != Taken::no) {
        if (!input.why_refused.empty()) {
            refusals_.push_back({input.record, input.why_refused});
        } else if (taken == Taken::parked) {
            note_parked(input);
        } else if (taken == Taken::dropped) {
            mark(input.to, input.number());
        } else if (taken == Taken::perhaps_refused) {
            note_perhaps_refused(input);
        }
        note_applied(input);
        return true;
    }
    const boost::json::object line = rest::parse_json(answer).as_object();
    const std::string_view status = line.at("status").as_string();
    if (status == "gap" && !input.follows_unanswered) throw WentBack();
    return status != "gap" && status != "unknown" && settle_refusal(input, line);
}

bool PartitionFeeder::settle_refusal(Input& input, const boost::json::object& answer) {
    const std::string detail = detail_in(answer);
    const bool is_blank = !input.why_refused.empty();
    if (answer.contains("reused")) {
        if (input.follows_unanswered) return false;  // That may be said of an earlier line.
        if (is_blank && input.has_used_number) {
            throw std::runtime_error(fmt::format(
                "the cluster has applied something else as {}. If the topic has been made anew, give another --name",
                place_of_record(options_, *input.record)));
        }
        if (is_blank) {
            note_applied(input);
            refusals_.push_back({input.record, "perhaps: its number has been used, but now " + input.why_refused});
            return true;
        }
        input.has_used_number = true;
        input.why_refused = "it was invalid, or did not start its process, when it was first read";
        return false;
    }
    const bool is_by_handler = answer.contains("by_handler");
    // These are no fault of the record's.
    if (answer.at("status") != "refused" || (!is_by_handler && detail.starts_with("the token")))
        throw std::runtime_error(fmt::format("cannot send {}: {}", place_of_record(options_, *input.record), detail));
    if (is_by_handler) {
        note_applied(input);
        mark(input.to, input.number());
    } else if (!is_blank && !options_.refused_to.empty()) {
        input.why_refused = detail;
        return false;
    }
    refusals_.push_back({input.record, is_blank && !is_by_handler ? input.why_refused : detail});
    return true;
}

bool PartitionFeeder::settle_parked(ParkedInput& input, std::string_view answer) {
    const Taken taken = taken_in(answer);
    if (taken == Taken::parked) input.waited_at = posted_at_;
    if (answer.empty() || taken == Taken::parked) return false;
    if (taken == Taken::applied) return true;
    if (taken == Taken::no) {
        const boost::json::object line = rest::parse_json(answer).as_object();
        if (line.at("status") == "unknown") return false;
        if (!line.contains("by_handler")) throw WentBack();  // It was no repeat.
        late_refusals_[input.offset] = detail_in(line);
    } else if (taken == Taken::perhaps_refused) {
        log("The answer to offset {} of partition {} of {} is forgotten, and may have been a refusal.", input.offset,
            partition_, options_.topic);
        // An erasure forgets the answers sooner, and then no copy may be made.
        if (!options_.refused_to.empty() && steady_now() - input.waited_at >= refusals_last_)
            late_refusals_[input.offset] = answer_is_forgotten;
    }
    mark(input.process, static_cast<std::uint64_t>(input.offset) + 1);
    return true;
}

void PartitionFeeder::copy_late_refusals() {
    for (auto next = late_refusals_.begin(); next != late_refusals_.end();) {
        const std::int64_t last = late_refusals_.rbegin()->first;
        const std::vector<Record> records = finder_.find_from(partition_, next->first, last, client_);
        const auto offset_of = [](const Record& record) { return record->offset; };
        std::vector<RefusedTopic::Refusal> refusals;
        const auto end =
            late_refusals_.upper_bound(std::max(next->first, records.empty() ? 0 : records.back()->offset));
        for (; next != end; ++next) {
            const auto& [offset, why] = *next;
            const auto found = std::ranges::lower_bound(records, offset, {}, offset_of);
            if (found != records.end() && (*found)->offset == offset) {
                refusals.push_back({found->get(), why});
            } else {
                log("Kafka no longer has the record at offset {} of partition {} of {}, which its handler has refused: "
                    "{}",
                    offset, partition_, options_.topic, why);
            }
        }
        refused_.take(refusals, client_);
    }
    late_refusals_.clear();
}

// A repeat gets the handler's answer. A process's later inputs are asked after once its first has run. If it has parked
// again, those that it has applied are still said to wait, so now and then a sweep asks after them all.
void PartitionFeeder::ask_after_parked() {
    asked_after_parked_at_ = steady_now();
    const bool is_sweep = asked_after_parked_at_ >= next_sweep_;
    std::int64_t bytes = 0;
    const auto ask_after = [&](const std::vector<ParkedInput*>& inputs) {
        post_in_batches(inputs, std::mem_fn(&ParkedInput::line), std::bind_front(&PartitionFeeder::post, this),
                        [&](ParkedInput* input, std::string_view answer) {
                            if (settle_parked(*input, answer)) input->line.clear();
                            bytes += std::ssize(input->line);
                        });
    };
    std::vector<ParkedInput*> asked;
    asked.reserve(parked_.size());
    for (auto& [process, inputs] : parked_) asked.push_back(&inputs.front());
    ask_after(std::exchange(asked, {}));
    for (auto& [process, inputs] : parked_) {
        if (!is_sweep && !inputs.front().line.empty()) continue;
        for (ParkedInput& later : std::span(inputs).subspan(1)) asked.push_back(&later);
    }
    ask_after(asked);
    if (is_sweep)
        next_sweep_ = steady_now() + std::min<Duration>(bytes * sweep_interval_per_byte, longest_sweep_interval);
    copy_late_refusals();
    for (auto& [process, inputs] : parked_) std::erase_if(inputs, [](const auto& each) { return each.line.empty(); });
    std::erase_if(parked_, [](const auto& named) { return named.second.empty(); });
}

void PartitionFeeder::store_marks(std::uint64_t position) {
    const auto is_open = [&](const std::string& process, std::uint64_t number) {
        const auto waiting = parked_.find(process);
        if (waiting != parked_.end() && std::cmp_less(waiting->second.front().offset, number)) return true;
        return std::ranges::any_of(open_,
                                   [&](const Input& one) { return one.number() <= number && one.to == process; });
    };
    copied_.store(position, is_open, std::bind_front(&PartitionFeeder::post, this));
}

void PartitionFeeder::store_position() {
    ask_after_parked();
    std::uint64_t settled = fed_through_;
    for (const auto& [process, inputs] : parked_)
        settled = std::min(settled, static_cast<std::uint64_t>(inputs.front().offset));
    store_marks(settled);
    if (settled == position_) return check_while_idle();
    raise_position(client_, producer_, position_, settled, timeline_);
    position_ = settled;
    boost::unordered::erase_if(applied_, [&](const auto& named) { return named.second <= settled; });
    last_asked_ = steady_now();
}

// Otherwise only the partition's next record would show that the cluster has lost its last ones.
void PartitionFeeder::check_while_idle() {
    if (steady_now() - last_asked_ < idle_check_interval) return;
    if (read_position_and_timeline(client_, producer_).timeline != timeline_) throw WentBack();
    last_asked_ = steady_now();
}

}  // namespace tandem::kafka
