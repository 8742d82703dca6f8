// What HTTP and the binary protocol share of consumers: their names, the ids in their streams, and the requests that
// change them. Each request is put to every shard, and is safe to repeat. What checks or reads a client's
// text throws a Refusal.
#pragma once

#include "gateway/refusal.hpp"
#include "gateway/services.hpp"

namespace tandem::gateway {

std::string checked_consumer_name(std::string_view name);

// What one reader reads: a consumer, or a part of it.
struct ConsumerPart {
    std::string consumer;
    std::optional<Range> range;
    std::string scope;  // In place of the consumer's name in its ids, since they say nothing of the other parts.
};
// `part` is such as "0/4".
ConsumerPart checked_part(std::string consumer, const std::optional<std::string>& part);

// An id ends in a checksum with the consumer's name, since acknowledging a wrong one would drop unseen records.
void append_id(std::string_view consumer, Bookmark bookmark, Buffer& out);
// Empty if the id is.
std::optional<Bookmark> bookmark_of(std::string_view consumer, std::string_view id);
Bookmark required_bookmark(std::string_view consumer, std::string_view id);

// Is given nothing if the request succeeded. The status is 503 if the outcome is unknown.
using OnChanged = std::function<void(const std::optional<Refusal>&)>;

// A prefix or a type that the running module lacks is taken for a mistake, since it would match nothing.
void check_filter(const Services& services, const Token& token, const ConsumerSpec& spec);
void put_consumer(Services& services, ConsumerSpec spec, const Consent& consent, OnChanged done);
void acknowledge(Services& services, const Token& token, std::string_view consumer, const Bookmark& through,
                 OnChanged done, std::optional<Range> part = std::nullopt);
void delete_consumer(Services& services, const Token& token, std::string_view consumer, const Consent& consent,
                     OnChanged done);

void require_room_for_reader(const Services& services);
// Its owner must stop it before the sink goes.
std::shared_ptr<BacklogReader> start_reader(Services& services, const Token& token, std::string consumer,
                                            std::optional<Bookmark> after, BacklogSink& sink,
                                            std::optional<Range> part = std::nullopt);

// Sent without its body, a record of a module that has not reached this box would be lost once acknowledged.
inline bool can_describe(const Services& services, const KeptRecord& record) {
    return services.catalog.can_describe(record.message);
}

Refusal no_such_consumer();
Refusal explain_end(BacklogSink::End end);

}  // namespace tandem::gateway
