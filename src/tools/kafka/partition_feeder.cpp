#include "tools/kafka/partition_feeder.hpp"

#include <fmt/format.h>

#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"
#include "tools/kafka/batches.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr Duration idle_check_interval = 10s;  // Each check costs a commit on every shard.

std::string in_json(std::string_view text) {
    Buffer json;
    schema::append_json_string(text, json);
    return std::string(json.view());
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
                                 PatientClient& client, RefusedTopic& refused, RefusalQueue& queue)
    : options_(options),
      partition_(partition),
      producer_(producer_of(options, partition)),
      client_(client),
      refused_(refused),
      queue_(queue),
      reader_(options, client),
      checked_(options, client),
      timeline_(from.timeline),
      history_(from.history),
      position_(from.position),
      fed_through_(from.position) {
    const std::string producer = in_json(producer_);
    line_start_ = fmt::format(R"({{"type":{},"producer":{},"to":)", in_json(options.message), producer);
    tombstone_start_ = fmt::format(R"({{"type":{},"producer":{},"to":)", in_json(options.tombstone), producer);
    blank_start_ = fmt::format(R"({{"blank":true,"producer":{},"to":)", producer);
}

void PartitionFeeder::add_input(const rd_kafka_message_t& record) {
    try {
        std::optional<RecordReader::Input> input = reader_.read(record);
        if (!input) return;
        if (!input->why_refused.empty() && options_.refused_to.empty()) return refuse(record, input->why_refused);
        open_.push_back({std::move(*input), &record});
    } catch (const schema::JsonError& error) {
        refuse(record, error.what());
    }
}

void PartitionFeeder::feed(std::span<const Record> records) {
    while (!records.empty()) records = records.subspan(feed_some(records));
}

// JSON can be far longer than the Avro that it comes from, so that is decoded only a batch ahead.
std::size_t PartitionFeeder::feed_some(std::span<const Record> records) {
    reader_.forget_bodies();
    std::size_t taken = 0;
    while (taken < records.size() && reader_.bytes_of_bodies() < most_batch_bytes) {
        // The records before a schema that stops the bridge are applied first.
        if (taken != 0 && reader_.has_new_schema(*records[taken])) break;
        add_input(*records[taken++]);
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
            const std::int64_t bad = std::ranges::min(refusals_, {}, &RefusedTopic::Refusal::offset).offset;
            std::erase_if(open_, [&](const Input& input) { return input.record->offset > bad; });
        }
        if (!open_.empty() && refusals_.empty()) queue_.drain_if_due(fed_through_);
        client_.pause(has_progress ? 0ms : 50ms);
    }
    refused_.take(refusals_, client_);
    fed_through_ = static_cast<std::uint64_t>(records[taken - 1]->offset) + 1;
    return taken;
}

std::optional<std::string> PartitionFeeder::try_to_post(std::string_view batch) {
    std::vector<DelicateSchema> schemas;
    for (const Input& input : open_) {
        const bool is_delicate = input.schema.shape != nullptr && input.why_refused.empty();
        if (is_delicate && std::ranges::count(schemas, input.schema) == 0) schemas.push_back(input.schema);
    }
    const rest::Request request{"POST",
                                "/v1/inputs" + checked_.query_for(schemas),
                                std::string(batch),
                                {{"Accept", "application/x-ndjson;replies=immediate"},
                                 {"Tandem-History", history_},
                                 {"Prefer", options_.is_lenient ? "handling=lenient" : "handling=strict"}}};
    std::optional<rest::Response> response = client_.try_to_call(request);
    if (!response) {
        // A cluster answers 503 for good to the mark of one that has parted from it.
        if (read_position_and_timeline(client_, producer_).timeline != timeline_) throw WentBack();
        return std::nullopt;
    }
    if (response->status == 410) throw WentBack();
    if (response->status == 409 && response->json().as_object().contains("module")) {
        check_module(response->json(), schemas);
        return std::nullopt;
    }
    if (!response->ok()) throw std::runtime_error(response->problem());
    return std::move(response->body);
}

// A deploy may yet be refused, so the records wait for its end.
void PartitionFeeder::check_module(const boost::json::value& request, std::span<const DelicateSchema> schemas) {
    const std::string name(request.at("module").as_string());
    const schema::Problem problem = checked_.admit(name, schemas);
    if (!problem) return;
    if (request.at("deploying") == false) {
        store_position();  // A bridge for the mended module must not meet the earlier records again.
        throw std::runtime_error(*problem);
    }
    if (std::exchange(awaited_deploy_, name) != name) log("Waiting for the end of a deploy: {}", *problem);
    client_.pause(250ms);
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
    const std::string& start = input.is_tombstone ? tombstone_start_ : line_start_;
    batch_.append(is_blank ? blank_start_ : start);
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

void PartitionFeeder::refuse(const rd_kafka_message_t& record, std::string why) {
    refusals_.push_back(RefusedTopic::refusal_of(record, std::move(why)));
}

std::string PartitionFeeder::place_of(const Input& input) const {
    return place_of_record(options_, partition_, input.record->offset);
}

void PartitionFeeder::note_perhaps_refused(const Input& input) {
    if (queue_.has_all()) return;
    log("A handler has had {}, and may have refused it.", place_of(input));
    if (!options_.refused_to.empty() && queue_.needs_copy(input.record->offset))
        refuse(*input.record, "perhaps: a handler has had it, and its answer is forgotten or was dropped");
}

bool PartitionFeeder::settle(Input& input, std::string_view answer) {
    if (const Taken taken = taken_in(answer); taken != Taken::no) {
        if (!input.why_refused.empty()) {
            refuse(*input.record, input.why_refused);
        } else if (taken == Taken::parked) {
            if (!queue_.will_tell_of(input.to)) return false;
        } else if (taken != Taken::applied) {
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
                place_of(input)));
        }
        if (is_blank) {
            note_applied(input);
            refuse(*input.record, "perhaps: its number has been used, but now " + input.why_refused);
            return true;
        }
        input.has_used_number = true;
        input.why_refused = "it was invalid, or did not start its process, when it was first read";
        return false;
    }
    const bool is_by_handler = answer.contains("by_handler");
    // These are no fault of the record's.
    if (answer.at("status") != "refused" || answer.contains("denied") ||
        (!is_by_handler && detail.starts_with("the token")))
        throw std::runtime_error(fmt::format("cannot send {}: {}", place_of(input), detail));
    if (is_by_handler) {
        note_applied(input);
        if (!queue_.needs_copy(input.record->offset)) return true;
    } else if (!is_blank && !options_.refused_to.empty()) {
        input.why_refused = detail;
        return false;
    }
    refuse(*input.record, is_blank && !is_by_handler ? input.why_refused : detail);
    return true;
}

void PartitionFeeder::store_position() {
    queue_.drain_if_due(fed_through_);
    if (has_stored_all()) return check_while_idle();
    raise_position(client_, producer_, position_, fed_through_, timeline_);
    position_ = fed_through_;
    applied_.clear();
    last_asked_ = steady_now();
}

// Otherwise only the partition's next record would show that the cluster has lost its last ones.
void PartitionFeeder::check_while_idle() {
    if (steady_now() - last_asked_ < idle_check_interval) return;
    if (read_position_and_timeline(client_, producer_).timeline != timeline_) throw WentBack();
    last_asked_ = steady_now();
}

}  // namespace tandem::kafka
