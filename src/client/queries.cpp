#include "client/queries.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tandem::client {

CallId Queries::follow(std::string_view process, std::optional<std::uint64_t> after, std::uint64_t era,
                       Client::OnRecord on_record) {
    return open({std::string(process), after, era, std::make_shared<Client::OnRecord>(std::move(on_record))});
}

CallId Queries::read(std::string_view process, OnState on_state) {
    return open({.process = std::string(process), .on_state = std::move(on_state)});
}

CallId Queries::open(Query query) {
    ask(next_id_, query);
    open_.emplace(next_id_, std::move(query));
    return next_id_++;
}

void Queries::ask(CallId id, const Query& query) {
    if (outbox_ == nullptr || paused_.contains(id)) return;
    if (query.on_record) return outbox_->put(from_client::SubscribeInEra{{id, query.process, query.after}, query.era});
    outbox_->put(from_client::Read{id, query.process});
}

void Queries::cancel(CallId id) {
    const auto ended = open_.extract(id);
    if (ended && ended.mapped().on_record && outbox_ != nullptr) outbox_->put(from_client::Unsubscribe{id});
}

bool Queries::all_placed() const {
    return std::ranges::all_of(open_, [](const auto& entry) { return entry.second.after.has_value(); });
}

void Queries::attach(Outbox& outbox) {
    outbox_ = &outbox;
    retrying_.clear();
    for (const auto& [id, query] : open_) ask(id, query);
}

void Queries::retry() {
    for (const CallId id : std::exchange(retrying_, {})) {
        if (const auto query = open_.find(id); query != open_.end()) ask(id, query->second);
    }
}

void Queries::resume() {
    retrying_.insert(retrying_.end(), paused_.begin(), paused_.end());
    paused_.clear();
}

Queries::Query* Queries::find_reader(CallId id) {
    const auto query = open_.find(id);
    return query == open_.end() || !query->second.on_record || query->second.is_stale ? nullptr : &query->second;
}

void Queries::on(const to_client::Subscribed& frame) {
    const auto query = open_.find(frame.id);
    if (query == open_.end()) return;
    query->second.is_stale = false;
    if (!query->second.after) query->second.after = frame.after;
}

void Queries::on(const to_client::Reset& frame) {
    Query* const reader = find_reader(frame.id);
    if (reader == nullptr) return;
    reader->after = frame.after;
    reader->era = 0;
    reader->was_reset = true;
}

void Queries::on(const to_client::NewEra& frame) {
    if (Query* const reader = find_reader(frame.id)) reader->era = frame.era;
}

// The callback may end its reader, which is therefore looked up again afterwards.
void Queries::on(const to_client::Record& frame) {
    const Query* const reader = find_reader(frame.id);
    if (reader == nullptr) return;
    const std::uint64_t after = reader->after.value_or(frame.number - 1);
    if (frame.number <= after) return;
    try {
        const auto on_record = reader->on_record;
        (*on_record)({.number = frame.number,
                      .missed = frame.number - after - 1,
                      .body = {frame.message, catalogue_},
                      .reset = reader->was_reset,
                      .era = reader->era});
    } catch (...) {
        if (Query* const failed = find_reader(frame.id)) {
            failed->is_stale = true;
            paused_.insert(frame.id);
        }
        throw;
    }
    if (Query* const served = find_reader(frame.id)) {
        served->after = frame.number;
        served->was_reset = false;
    }
}

void Queries::on(const to_client::State& frame) {
    const auto ended = open_.extract(frame.id);
    if (ended && ended.mapped().on_state) ended.mapped().on_state(&frame, nullptr);
}

void Queries::on(const to_client::Failed& frame) {
    using to_client::Fault;
    if (frame.fault == Fault::busy || frame.fault == Fault::unknown) return retrying_.push_back(frame.id);
    const auto ended = open_.extract(frame.id);
    if (!ended) return;
    const std::string why = fmt::format("cannot read {}: {}", ended.mapped().process, frame.detail);
    if (!ended.mapped().on_state) throw ClientError(why, kind_of(frame.fault));
    const ClientError error(why, kind_of(frame.fault));
    ended.mapped().on_state(nullptr, frame.fault == Fault::not_found ? nullptr : &error);
}

}  // namespace tandem::client
