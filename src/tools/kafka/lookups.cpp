#include "tools/kafka/lookups.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/hash.hpp"

namespace tandem::kafka {
namespace {

constexpr int request_ms = 2000;

using AdminOptions = std::unique_ptr<rd_kafka_AdminOptions_t, Destroyer<rd_kafka_AdminOptions_destroy>>;
using AdminEvent = std::unique_ptr<rd_kafka_event_t, Destroyer<rd_kafka_event_destroy>>;

// `send` takes the options and the queue for the answer. `read` takes the answer, and returns any error within it.
rd_kafka_resp_err_t ask_admin(const Handle& handle, const auto& send, const auto& read) {
    const AdminOptions options(rd_kafka_AdminOptions_new(handle.get(), RD_KAFKA_ADMIN_OP_ANY));
    rd_kafka_AdminOptions_set_request_timeout(options.get(), request_ms, nullptr, 0);
    const Queue queue(rd_kafka_queue_new(handle.get()));
    send(options.get(), queue.get());
    const AdminEvent answer(rd_kafka_queue_poll(queue.get(), 2 * request_ms));
    if (!answer) return RD_KAFKA_RESP_ERR__TIMED_OUT;
    const rd_kafka_resp_err_t error = rd_kafka_event_error(answer.get());
    return error != RD_KAFKA_RESP_ERR_NO_ERROR ? error : read(answer.get());
}

// The library gives an array, and its length through a pointer.
template <class Item>
std::span<const Item* const> items_of(const Item** (*get)(const rd_kafka_event_t*, std::size_t*),
                                      const rd_kafka_event_t* answer) {
    std::size_t count = 0;
    const Item** const items = get(answer, &count);
    return {items, count};
}

std::uint64_t hash_of_id(const rd_kafka_Uuid_t* id) {
    const std::int64_t high = rd_kafka_Uuid_most_significant_bits(id);
    const std::int64_t low = rd_kafka_Uuid_least_significant_bits(id);
    return high == 0 && low == 0 ? 0 : hash64(fmt::format("{} {}", high, low)) >> 1U | 1U;
}

}  // namespace

rd_kafka_resp_err_t refresh_leaders(const Handle& handle, const std::string& topic, std::int32_t* live_broker) {
    const rd_kafka_metadata_t* found = nullptr;
    if (const auto error = rd_kafka_metadata(handle.get(), 0, make_topic(handle, topic).get(), &found, request_ms))
        return error;
    const std::unique_ptr<const rd_kafka_metadata_t, Destroyer<rd_kafka_metadata_destroy>> owned(found);
    if (found->broker_cnt == 0) return RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN;
    if (live_broker == nullptr) return RD_KAFKA_RESP_ERR_NO_ERROR;
    // An address from the settings has no id.
    const std::span brokers(found->brokers, static_cast<std::size_t>(found->broker_cnt));
    const bool has_id = std::ranges::count(brokers, found->orig_broker_id, &rd_kafka_metadata_broker_t::id) != 0;
    *live_broker = has_id ? found->orig_broker_id : brokers[std::random_device()() % brokers.size()].id;
    return RD_KAFKA_RESP_ERR_NO_ERROR;
}

TopicFacts describe_topic(const Handle& handle, const std::string& topic, const PatientClient& client) {
    const char* name = topic.c_str();
    const std::unique_ptr<rd_kafka_TopicCollection_t, Destroyer<rd_kafka_TopicCollection_destroy>> names(
        rd_kafka_TopicCollection_of_topic_names(&name, 1));
    TopicFacts facts;
    const auto read = [&](const rd_kafka_event_t* answer) {
        const auto topics = items_of(rd_kafka_DescribeTopics_result_topics, answer);
        if (topics.empty()) return RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART;
        if (const auto error = rd_kafka_error_code(rd_kafka_TopicDescription_error(topics[0]))) return error;
        std::size_t count = 0;
        rd_kafka_TopicDescription_partitions(topics[0], &count);
        facts = {hash_of_id(rd_kafka_TopicDescription_topic_id(topics[0])), static_cast<std::int32_t>(count)};
        return count == 0 ? RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART : RD_KAFKA_RESP_ERR_NO_ERROR;
    };
    ask_until_answered(handle, "look up " + topic, client, [&] {
        // By itself the library would ask whichever broker was last named as the controller, which may have died.
        std::int32_t broker = 0;
        if (const auto error = refresh_leaders(handle, topic, &broker)) return error;
        const auto send = [&](rd_kafka_AdminOptions_t* options, rd_kafka_queue_t* queue) {
            rd_kafka_AdminOptions_set_broker(options, broker, nullptr, 0);
            rd_kafka_DescribeTopics(handle.get(), names.get(), options, queue);
        };
        return ask_admin(handle, send, read);
    });
    return facts;
}

std::vector<std::string> list_groups(const Handle& handle, const std::string& topic, std::string_view prefix,
                                     const PatientClient& client) {
    std::vector<std::string> groups;
    const auto read = [&](const rd_kafka_event_t* answer) {
        for (const rd_kafka_error_t* error : items_of(rd_kafka_ListConsumerGroups_result_errors, answer)) {
            // Only a mock cannot list groups.
            if (rd_kafka_error_code(error) != RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE) return rd_kafka_error_code(error);
        }
        for (const auto* group : items_of(rd_kafka_ListConsumerGroups_result_valid, answer)) {
            const std::string_view name = rd_kafka_ConsumerGroupListing_group_id(group);
            if (name.starts_with(prefix)) groups.emplace_back(name);
        }
        return RD_KAFKA_RESP_ERR_NO_ERROR;
    };
    ask_until_answered(handle, "list the groups", client, [&] {
        // With no broker up, the library's request would dial thousands of times a second.
        if (const auto error = refresh_leaders(handle, topic)) return error;
        return ask_admin(handle, std::bind_front(rd_kafka_ListConsumerGroups, handle.get()), read);
    });
    return groups;
}

// The library's call for administrators would need no reader, but it crashes if the group's coordinator has moved.
std::string read_group_text(Settings settings, const std::string& group, const std::string& topic, Settled settled,
                            const PatientClient& client) {
    settings["group.id"] = group;
    settings["isolation.level"] = settled == Settled::yes ? "read_committed" : "read_uncommitted";
    const Handle reader = make_lone_reader({}, settings);
    std::string text;
    ask_until_answered(reader, "read the group " + group, client, [&] {
        const Partitions first(rd_kafka_topic_partition_list_new(1));
        const rd_kafka_topic_partition_t& found = *rd_kafka_topic_partition_list_add(first.get(), topic.c_str(), 0);
        if (const rd_kafka_resp_err_t error = rd_kafka_committed(reader.get(), first.get(), request_ms)) {
            // Only here does a reader hear that it may not look for the group.
            const Record news(rd_kafka_consumer_poll(reader.get(), 0));
            return news && news->err != RD_KAFKA_RESP_ERR_NO_ERROR ? news->err : error;
        }
        text = std::string_view(static_cast<const char*>(found.metadata), found.metadata_size);
        return found.err;
    });
    return text;
}

}  // namespace tandem::kafka
