#include "gateway/binary/binary_consumers.hpp"

#include "gateway/limits.hpp"

namespace tandem::gateway {

OnChanged BinaryConsumers::answering(CallId id, std::shared_ptr<Outlet> outlet) {
    if (changes_ >= limits::consumer_streams) {
        throw Refusal("too many changes to consumers are under way", Status::too_many_requests);
    }
    ++changes_;
    return [this, id, outlet = std::move(outlet)](const std::optional<Refusal>& refusal) {
        --changes_;
        refusal ? outlet->refuse(id, *refusal) : outlet->send_frame(to_client::Done{id});
    };
}

// The first frame only has the version read, and is answered "busy". The client's repeat then proves that it was still
// there after that, whatever lies between the two.
Consent BinaryConsumers::consent_to_put(const std::string& consumer) {
    const auto earlier = versions_read_.extract(consumer);
    const std::optional<CommandVersion> consented = earlier ? std::optional(earlier.mapped()) : std::nullopt;
    const auto confirm = [this, consumer, consented](CommandVersion version, const Consent::Then& then) {
        if (version == consented) return then(true);
        if (versions_read_.size() >= limits::pending_reads) versions_read_.clear();
        versions_read_[consumer] = version;
        then(false);
    };
    return {outlet_.while_client_waits(), confirm};
}

void BinaryConsumers::take(const Grant& token, const from_client::PutConsumer& frame, std::shared_ptr<Outlet> outlet) {
    ConsumerSpec spec{checked_consumer_name(frame.consumer), std::string(frame.prefix),
                      std::vector<std::string>(frame.types.begin(), frame.types.end())};
    check_filter(services_, token, spec);
    const Consent consent = consent_to_put(spec.name);
    put_consumer(services_, std::move(spec), consent, answering(frame.id, std::move(outlet)));
}

void BinaryConsumers::take(const Grant& token, const from_client::Acknowledge& frame, std::shared_ptr<Outlet> outlet) {
    const std::string consumer = checked_consumer_name(frame.consumer);
    const Bookmark through = required_bookmark(consumer, frame.through);
    acknowledge(services_, token, consumer, through, answering(frame.id, std::move(outlet)));
}

void BinaryConsumers::take(const Grant& token, const from_client::Consume& frame) {
    stop(frame.id);
    require_room_for_reader(services_);
    streams_.try_emplace(frame.id, *this, token, frame);
}

void BinaryConsumers::resume() {
    for (auto& [id, stream] : streams_) stream.resume();
}

BinaryConsumers::Stream::Stream(BinaryConsumers& owner, const Token& token, const from_client::Consume& frame)
    : owner_(owner),
      call_(frame.id),
      consumer_(checked_consumer_name(frame.consumer)),
      reader_(start_reader(owner.services_, token, consumer_, bookmark_of(consumer_, frame.after), *this)) {}

void BinaryConsumers::Stream::on_open(Bookmark from, bool is_reset) {
    position_ = from;
    owner_.outlet_.send_frame(to_client::Consuming{call_, id_of(from), is_reset});
}

void BinaryConsumers::Stream::on_gap(Bookmark to) {
    position_ = to;
    owner_.outlet_.send_frame(to_client::Missed{call_});
}

bool BinaryConsumers::Stream::take(const KeptRecord& record, Bookmark bookmark) {
    Outlet& outlet = owner_.outlet_;
    if (!can_describe(owner_.services_, record) || outlet.note_if_full()) return false;
    // Released clients know no frame for it, but they set `reset` on the record after this one.
    if (record.is_perhaps_repeated) on_open(position_, /*is_reset=*/true);
    position_ = bookmark;
    outlet.describe_type_of(record.message);
    outlet.send_frame(to_client::Consumed{call_, record.process, record.number, record.message, id_of(bookmark)});
    return true;
}

void BinaryConsumers::Stream::on_end(End end) {
    owner_.outlet_.refuse(call_, explain_end(end));
    owner_.stop(CallId{call_});  // This destroys the stream.
}

ByteView BinaryConsumers::Stream::id_of(Bookmark bookmark) {
    id_.clear();
    append_id(consumer_, bookmark, id_);
    return id_.view();
}

}  // namespace tandem::gateway
