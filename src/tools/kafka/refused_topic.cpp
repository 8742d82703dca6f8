#include "tools/kafka/refused_topic.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tandem::kafka {

std::string place_of_record(const InOptions& options, std::int32_t partition, std::int64_t offset) {
    return fmt::format("the record at offset {} of partition {} of {}", offset, partition, options.topic);
}

RefusedTopic::RefusedTopic(const InOptions& options) : options_(options) {
    if (!options.refused_to.empty()) writer_.emplace(options.settings, options.refused_to);
}

void RefusedTopic::take(const std::vector<Refusal>& refusals, const PatientClient& client) {
    if (refusals.empty()) return;
    const Refusal& first = *std::ranges::min_element(refusals, {}, &Refusal::offset);
    const std::string what =
        fmt::format("{} is refused: {}", place_of_record(options_, first.partition, first.offset), first.why);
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
            client.pause(std::chrono::milliseconds(500));
        } else {
            is_bare = false;
        }
    }
}

std::size_t RefusedTopic::write(std::span<const Refusal> refusals, bool is_bare, const PatientClient& client) {
    if (writer_->failure() || !writer_->is_idle()) writer_.emplace(options_.settings, options_.refused_to);
    const std::uint64_t before = writer_->confirmed();
    for (const Refusal& refusal : refusals) {
        const std::string partition = std::to_string(refusal.partition);
        const std::string offset = std::to_string(refusal.offset);
        const std::string size = std::to_string(refusal.value.size());
        const std::size_t most_bytes = is_bare ? longest_key : SIZE_MAX;
        std::vector<Header> headers{{"tandem-refusal", std::string_view(refusal.why).substr(0, most_bytes)},
                                    {"tandem-topic", options_.topic},
                                    {"tandem-partition", partition},
                                    {"tandem-offset", offset}};
        if (is_bare) headers.push_back({"tandem-left-out", size});
        if (refusal.record == nullptr) headers.push_back({"tandem-rebuilt", "true"});
        const std::string_view key = refusal.key.substr(0, most_bytes);
        const std::string_view value = is_bare ? "" : refusal.value;
        for (; !writer_->write(key, value, headers, is_bare ? nullptr : refusal.record) && !writer_->failure();
             client.pause({}))
            writer_->poll(100);
    }
    for (; !writer_->is_idle(); client.pause({})) writer_->poll(100);
    return writer_->confirmed() - before;
}

}  // namespace tandem::kafka
