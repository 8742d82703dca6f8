#include "client/consumers.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tandem::client {

CallId Consumers::open(std::string_view consumer, ConsumeOptions options, Client::OnConsumed on_record) {
    if (!options.prefix && !options.types.empty()) {
        throw ClientError("types: a consumer gets them when it is made, so give its prefix too");
    }
    readers_.emplace(next_id_, Reader{next_id_, std::string(consumer), std::move(options),
                                      std::make_shared<Client::OnConsumed>(std::move(on_record))});
    ask(next_id_);
    return next_id_++;
}

void Consumers::cancel(CallId id) {
    const auto found = std::ranges::find_if(readers_, [&](const auto& entry) { return entry.second.handle == id; });
    if (found == readers_.end()) return;
    if (outbox_ != nullptr) outbox_->put(from_client::Unsubscribe{found->first});
    readers_.erase(found);
}

// Its next stream has another id, so that nothing which is left of this one can pass for that.
void Consumers::pause(CallId stream) {
    auto reader = readers_.extract(stream);
    if (!reader) return;
    if (outbox_ != nullptr) outbox_->put(from_client::Unsubscribe{stream});
    reader.key() = next_id_++;
    paused_.insert(reader.key());
    readers_.insert(std::move(reader));
}

void Consumers::acknowledge(std::string_view consumer, std::string_view id) {
    for (auto& [call, pending] : acknowledgements_) {
        if (pending.consumer != consumer) continue;
        if (id > pending.next) pending.next = id;  // Ids sort as their records do.
        return;
    }
    acknowledgements_.emplace(next_id_, Acknowledgement{std::string(consumer), std::string(id)});
    ask(next_id_++);
}

bool Consumers::is_settled() const {
    return acknowledgements_.empty() &&
           std::ranges::all_of(readers_, [](const auto& entry) { return entry.second.has_begun; });
}

void Consumers::ask(CallId id) {
    if (outbox_ == nullptr || paused_.contains(id)) return;
    if (const auto found = acknowledgements_.find(id); found != acknowledgements_.end()) {
        return outbox_->put(from_client::Acknowledge{id, found->second.consumer, found->second.sent});
    }
    const auto found = readers_.find(id);
    if (found == readers_.end()) return;
    const std::string& consumer = found->second.consumer;
    const auto& [prefix, types, after] = found->second.options;
    if (!prefix) return outbox_->put(from_client::Consume{id, consumer, after});
    outbox_->put(from_client::PutConsumer{id, consumer, *prefix, {types.begin(), types.end()}});
}

void Consumers::attach(Outbox& outbox) {
    outbox_ = &outbox;
    retrying_.clear();
    for (auto& [id, reader] : readers_) {
        if (reader.no_room) reader.no_room->tries_here = 0;
    }
    for (const auto& [id, reader] : readers_) ask(id);
    for (const auto& [id, acknowledgement] : acknowledgements_) ask(id);
}

void Consumers::retry() {
    for (const CallId id : std::exchange(retrying_, {})) ask(id);
}

bool Consumers::needs_another_box(Instant now, Duration patience) {
    constexpr std::uint32_t tries_at_each_box = 50;  // About half a second. A move sends every open input again.
    bool needs_one = false;
    for (auto& [id, reader] : readers_) {
        if (!reader.no_room || reader.no_room->tries_here < tries_at_each_box) continue;
        needs_one = true;
        if (!reader.no_room->since) reader.no_room->since = now;
        if (now - *reader.no_room->since < patience) continue;
        const std::string why =
            fmt::format("cannot read consumer {} at any box: {}", reader.consumer, reader.no_room->why);
        cancel(CallId{reader.handle});
        throw ClientError(why, ClientError::Kind::unavailable);
    }
    return needs_one;
}

void Consumers::resume() {
    retrying_.insert(retrying_.end(), paused_.begin(), paused_.end());
    paused_.clear();
}

void Consumers::on(const to_client::Done& frame) {
    if (const auto saved = acknowledgements_.extract(frame.id); saved && !saved.mapped().next.empty()) {
        return acknowledge(saved.mapped().consumer, saved.mapped().next);
    }
    const auto reader = readers_.find(frame.id);
    if (reader == readers_.end()) return;
    reader->second.options.prefix.reset();
    ask(frame.id);
}

void Consumers::on(const to_client::Consuming& frame) {
    const auto reader = readers_.find(frame.id);
    if (reader == readers_.end()) return;
    reader->second.has_begun = true;
    reader->second.no_room.reset();
    reader->second.options.after = frame.after;
    reader->second.was_reset |= frame.is_reset;
}

void Consumers::on(const to_client::Missed& frame) {
    if (const auto reader = readers_.find(frame.id); reader != readers_.end()) reader->second.has_missed = true;
}

// The callback may end its reader, which is therefore looked up again afterwards.
void Consumers::on(const to_client::Consumed& frame) {
    const auto reader = readers_.find(frame.id);
    if (reader == readers_.end()) return;
    try {
        const auto on_record = reader->second.on_record;
        (*on_record)({.process = frame.process,
                      .number = frame.number,
                      .body = {frame.message, catalogue_},
                      .id = frame.record_id,
                      .reset = reader->second.was_reset,
                      .missed = reader->second.has_missed});
    } catch (...) {
        pause(frame.id);
        throw;
    }
    if (const auto served = readers_.find(frame.id); served != readers_.end()) {
        served->second.options.after = frame.record_id;
        served->second.was_reset = false;
        served->second.has_missed = false;
    }
}

void Consumers::on(const to_client::Failed& frame) {
    using to_client::Fault;
    const auto reader = frame.fault == Fault::busy ? readers_.find(frame.id) : readers_.end();
    if (reader != readers_.end() && !reader->second.options.prefix) {
        std::optional<NoRoom>& no_room = reader->second.no_room;
        if (!no_room) no_room.emplace(NoRoom{std::string(frame.detail)});
        ++no_room->tries_here;
    }
    if (frame.fault == Fault::busy || frame.fault == Fault::unknown) return retrying_.push_back(frame.id);
    const auto fail = [&](std::string_view action, const std::string& consumer) {
        throw ClientError(fmt::format("cannot {} consumer {}: {}", action, consumer, frame.detail),
                          kind_of(frame.fault));
    };
    if (const auto ended = readers_.extract(frame.id)) fail("read", ended.mapped().consumer);
    if (const auto ended = acknowledgements_.extract(frame.id)) {
        if (!ended.mapped().next.empty()) acknowledge(ended.mapped().consumer, ended.mapped().next);
        fail("acknowledge to", ended.mapped().consumer);
    }
}

}  // namespace tandem::client
