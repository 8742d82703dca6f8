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
    if (outbox_ == nullptr) return;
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

void Queries::on(const to_client::Subscribed& frame) {
    const auto query = open_.find(frame.id);
    if (query != open_.end() && !query->second.after) query->second.after = frame.after;
}

void Queries::on(const to_client::Reset& frame) {
    const auto query = open_.find(frame.id);
    if (query == open_.end()) return;
    query->second.after = frame.after;
    query->second.era = 0;
    query->second.was_reset = true;
}

void Queries::on(const to_client::NewEra& frame) {
    if (const auto query = open_.find(frame.id); query != open_.end()) query->second.era = frame.era;
}

void Queries::on(const to_client::Record& frame) {
    const auto query = open_.find(frame.id);
    if (query == open_.end() || !query->second.on_record) return;
    const std::uint64_t after = query->second.after.value_or(frame.number - 1);
    if (frame.number <= after) return;
    query->second.after = frame.number;
    const auto on_record = query->second.on_record;
    (*on_record)({.number = frame.number,
                  .missed = frame.number - after - 1,
                  .body = {frame.message, catalogue_},
                  .reset = std::exchange(query->second.was_reset, false),
                  .era = query->second.era});
}

void Queries::on(const to_client::State& frame) {
    const auto ended = open_.extract(frame.id);
    if (ended && ended.mapped().on_state) ended.mapped().on_state(&frame);
}

void Queries::on(const to_client::Failed& frame) {
    using to_client::Fault;
    if (frame.fault == Fault::busy || frame.fault == Fault::unknown) return retrying_.push_back(frame.id);
    const auto ended = open_.extract(frame.id);
    if (!ended) return;
    if (frame.fault == Fault::not_found && ended.mapped().on_state) return ended.mapped().on_state(nullptr);
    throw ClientError(fmt::format("cannot read {}: {}", ended.mapped().process, frame.detail), kind_of(frame.fault));
}

}  // namespace tandem::client
