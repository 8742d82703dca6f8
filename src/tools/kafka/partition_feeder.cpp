#include "tools/kafka/partition_feeder.hpp"

#include <fmt/format.h>

#include <array>
#include <boost/json/object.hpp>

#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"
#include "module/schema/utf8.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_batch_bytes = std::size_t{4} << 20U;
constexpr std::size_t largest_value = std::size_t{1} << 20U;
constexpr std::size_t longest_key = 1024;
constexpr Duration idle_check_interval = 10s;  // Each check costs a commit on every shard.

std::string place_of_record(const InOptions& options, const rd_kafka_message_t& record) {
    return fmt::format("the record at offset {} of partition {} of {}", record.offset, record.partition, options.topic);
}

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

}  // namespace

RefusedTopic::RefusedTopic(const InOptions& options) : options_(options) {
    if (!options.refused_to.empty()) writer_.emplace(options.settings, options.refused_to);
}

void RefusedTopic::take(const std::vector<Refusal>& refusals, const PatientClient& client) {
    if (refusals.empty()) return;
    const Refusal& first =
        *std::ranges::min_element(refusals, {}, [](const Refusal& one) { return one.record->offset; });
    const std::string what = fmt::format("{} is refused: {}", place_of_record(options_, *first.record), first.why);
    if (!writer_) throw std::runtime_error(what + ". To go on past such records, give --refused-to TOPIC");
    log("Writing {} to {}, since {}", refusals.size(), options_.refused_to, what);
    const std::lock_guard lock(mutex_);
    bool is_one_by_one = false;
    bool is_bare = false;
    for (std::span left(refusals); !left.empty();) {
        const std::span next = left.first(is_one_by_one ? 1 : left.size());
        left = left.subspan(write(next, is_bare, client));
        const std::optional<KafkaError>& failure = writer_->failure();
        if (failure && failure->is_about_size() && !is_bare) {
            is_bare = next.size() == 1;  // Otherwise it may have been another's size, or that of them all.
            is_one_by_one = true;
        } else if (failure) {
            if (failure->lasts()) throw KafkaError(*failure);
            log("Trying again, since the bridge {}", failure->what());
            client.pause(500ms);
        } else {
            is_bare = false;
        }
    }
}

std::size_t RefusedTopic::write(std::span<const Refusal> refusals, bool is_bare, const PatientClient& client) {
    if (writer_->failure() || !writer_->is_idle()) writer_.emplace(options_.settings, options_.refused_to);
    const std::uint64_t before = writer_->confirmed();
    for (const auto& [record, why] : refusals) {
        const std::string partition = std::to_string(record->partition);
        const std::string offset = std::to_string(record->offset);
        const std::string size = std::to_string(record->len);
        const std::size_t most_bytes = is_bare ? longest_key : SIZE_MAX;
        const std::array<Header, 5> all{{{"tandem-refusal", std::string_view(why).substr(0, most_bytes)},
                                         {"tandem-topic", options_.topic},
                                         {"tandem-partition", partition},
                                         {"tandem-offset", offset},
                                         {"tandem-left-out", size}}};
        const std::span headers = std::span(all).first(is_bare ? 5 : 4);
        const std::string_view key = key_of(*record).substr(0, most_bytes);
        const std::string_view value = is_bare ? "" : value_of(*record);
        for (; !writer_->write(key, value, headers, is_bare ? nullptr : record) && !writer_->failure();
             client.pause({}))
            writer_->poll(100);
    }
    for (; !writer_->is_idle(); client.pause({})) writer_->poll(100);
    return writer_->confirmed() - before;
}

PartitionFeeder::PartitionFeeder(const InOptions& options, std::int32_t partition, const PositionRead& from,
                                 PatientClient& client, RefusedTopic& refused)
    : options_(options),
      partition_(partition),
      producer_(producer_of(options, partition)),
      client_(client),
      refused_(refused),
      timeline_(from.timeline),
      position_(from.position),
      fed_through_(from.position) {
    Buffer start;
    start.append(R"({"type":)");
    schema::append_json_string(options.message, start);
    start.append(R"(,"producer":)");
    schema::append_json_string(producer_, start);
    start.append(R"(,"to":)");
    line_start_ = start.view();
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
        const rest::Response response =
            client_.call({"POST", "/v1/inputs", next_batch(), {{"Accept", "application/x-ndjson;replies=immediate"}}});
        if (!response.ok()) throw std::runtime_error(response.problem());
        const std::size_t were_open = open_.size();
        std::string_view answers = response.body;
        std::erase_if(open_, [&](const Input& input) {
            const std::size_t end = answers.find('\n');
            if (end == std::string_view::npos) return false;
            return settle(input, std::exchange(answers, answers.substr(end + 1)).substr(0, end));
        });
        if (!options_.refused_to.empty()) {
            refused_.take(std::exchange(refusals_, {}), client_);
        } else if (!refusals_.empty()) {  // All before the first bad record are applied, and then the bridge stops.
            const auto offset_of = [](const RefusedTopic::Refusal& refusal) { return refusal.record->offset; };
            const std::int64_t bad = offset_of(std::ranges::min(refusals_, {}, offset_of));
            std::erase_if(open_, [&](const Input& input) { return input.record->offset > bad; });
        }
        client_.pause(open_.size() == were_open ? 50ms : 0ms);
    }
    refused_.take(refusals_, client_);
    if (!records.empty()) fed_through_ = static_cast<std::uint64_t>(records.back()->offset) + 1;
}

// Each line names its process's number before, and the position. With both the shard knows that it has missed nothing.
std::string PartitionFeeder::next_batch() {
    Buffer batch;
    boost::unordered_flat_map<std::string_view, std::uint64_t> latest(open_.size());
    for (Input& input : open_) {
        if (batch.size() > most_batch_bytes) break;
        std::uint64_t after = std::exchange(latest[input.to], input.number());
        input.follows_unanswered = after != 0;
        if (const auto known = after == 0 ? applied_.find(input.to) : applied_.end(); known != applied_.end())
            after = known->second < input.number() ? known->second : 0;
        batch.append(line_start_);
        schema::append_json_string(input.to, batch);
        append_count(R"(,"seq":)", input.number(), batch);
        append_count(R"(,"after":)", after, batch);
        append_count(R"(,"position":)", position_, batch);
        if (!input.body.empty()) batch.append(R"(,"body":)");
        batch.append(input.body);
        char* const end = batch.data() + batch.size();
        std::replace(end - input.body.size(), end, '\n', ' ');  // In valid JSON, that is only ever white space.
        batch.append("}\n");
    }
    return std::string(batch.view());
}

bool PartitionFeeder::settle(const Input& input, std::string_view answer) {
    const auto note_applied = [&] {
        std::uint64_t& latest = applied_[input.to];
        latest = std::max(latest, input.number());
    };
    if (answer.starts_with(R"({"status":"saved")") || answer.starts_with(R"({"status":"duplicate")")) {
        if (answer.find(R"(,"forgotten":true,"perhaps_refused":true)") != std::string_view::npos) {
            log("A handler has had {}, and may have refused it.", place_of_record(options_, *input.record));
            if (!options_.refused_to.empty())
                refusals_.push_back({input.record, "perhaps: a handler has had it, and its answer is forgotten"});
        }
        note_applied();
        return true;
    }
    const boost::json::object line = rest::parse_json(answer).as_object();
    const std::string_view status = line.at("status").as_string();
    if (status == "gap" && !input.follows_unanswered) throw WentBack();
    if (status == "gap" || status == "unknown") return false;
    const std::string detail(line.contains("detail") ? std::string_view(line.at("detail").as_string()) : status);
    if (line.contains("reused")) {
        throw std::runtime_error(fmt::format(
            "the cluster has applied something else as {}. If the topic has been made anew, give another --name",
            place_of_record(options_, *input.record)));
    }
    // These are no fault of the record's.
    if (status != "refused" || (!line.contains("by_handler") && detail.starts_with("the token")))
        throw std::runtime_error(fmt::format("cannot send {}: {}", place_of_record(options_, *input.record), detail));
    if (line.contains("by_handler")) note_applied();
    refusals_.push_back({input.record, detail});
    return true;
}

void PartitionFeeder::store_position() {
    if (fed_through_ == position_) return check_while_idle();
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
