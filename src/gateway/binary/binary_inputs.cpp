#include "gateway/binary/binary_inputs.hpp"

#include "base/protocol_12.hpp"
#include "gateway/http/identity.hpp"
#include "gateway/http/key_digests.hpp"
#include "gateway/http/text.hpp"
#include "gateway/refusal.hpp"
#include "protocol/expiring_producer.hpp"
#include "protocol/sender_limits.hpp"

namespace tandem::gateway {

using schema::Schema;

void BinaryInputs::take(const from_client::Producer& producer) {
    producer_name_ = producer.name;
    producer_ = producer.name.empty() ? std::nullopt : std::optional(producer_id(producer.name));
    producer_expiry_ = expiry_of_producer(producer.name);
}

void BinaryInputs::take(const Grant& token, const from_client::Input& input, std::shared_ptr<Caller> caller) {
    services_.calls().expect_input(input.to, producer_.value_or(ProducerId{}));
    if (!producer_) throw Refusal("an input needs a producer, and Hello named none");
    if (input.seq == 0) throw Refusal("a producer numbers its inputs from 1");
    take_input(token, input, {}, caller);
}

void BinaryInputs::take(const Grant& token, const from_client::KeyedInput& input, std::shared_ptr<Caller> caller) {
    if (input.key.empty() || input.message.empty()) throw Refusal("a key and its message must not be empty");
    take_input(token, {input.id, input.to, 0, input.message}, input.key, caller);
}

void BinaryInputs::take(const Grant& token, const from_client::Received& received) {
    checked_type_of(received.to);
    if (!producer_) return;
    Calls& calls = services_.calls();
    const ShardId shard = calls.shard_of(received.to);
    const request::ReleaseReplies release{received.to, *producer_, received.seq};
    if (calls.speaks(since::owned_producers))
        return calls.tell(shard, request::ReleaseOwnReplies{release, owner_id(token.owner)});
    // The producer may be another's. Replies that nobody releases expire.
    if (!token.limits.is_narrow()) calls.tell(shard, release);
}

void BinaryInputs::take_input(const Grant& token, const from_client::Input& input, ByteView key,
                              std::shared_ptr<Caller>& caller) {
    try {
        pass_on(token, input, key, caller, message_to_log(input), {});
    } catch (const OutdatedInput& refusal) {
        pass_on(token, input, key, caller, {}, {.outdated = refusal.what()});
    } catch (const UnfitInput& refusal) {
        pass_on(token, input, key, caller, {}, {.outdated = refusal.what()});
    }
}

void BinaryInputs::pass_on(const Grant& token, const from_client::Input& input, ByteView key,
                           std::shared_ptr<Caller>& caller, ByteView message, InputNotes notes) {
    if (token.limits.is_narrow() && !message.empty()) require_message(token, name_of(message));
    services_.note_sender(token, notes, !asks_past_hold_);
    caller->set_terms(token.terms);
    const bool is_converted = !input.message.empty() && message.data() != input.message.data();
    if (is_converted) notes.digest = digest_from(hash64(input.message));
    if (const Catalog& catalog = services_.catalog; !input.message.empty())
        is_converted ? catalog.note_modules(notes) : catalog.note_modules_for_unconverted(notes);
    request::Input request{input.to, producer_.value_or(ProducerId{}), input.seq, message};
    if (!key.empty()) {
        name_by_key(key, request, notes);
        notes.keeps_refusal = services_.calls().speaks(since::kept_refusals);
        const Schema* const clients = schemas_.clients_schema_of(input.message);
        note_key_digests(services_, token, clients != nullptr ? clients : services_.catalog.schema_of(input.message),
                         input.message, notes);
    } else if (input.seq == 1 || has_expiring_producer()) {
        notes.producer = producer_name_;
    }
    Caller& session = *caller;  // Its connection keeps it alive.
    if (!services_.calls().send_input(request, std::move(caller), input.id, notes)) {
        session.on_failure(input.id, Failure::busy);
    }
}

std::string_view BinaryInputs::name_of(ByteView message) const {
    const Schema* const schema = services_.catalog.schema_of(message);
    return schema == nullptr ? ByteView() : schema->find_message(schema::fingerprint_in(message))->name;
}

ByteView BinaryInputs::message_to_log(const from_client::Input& input) {
    if (input.message.empty()) {
        checked_type_of(input.to);
        return {};
    }
    return services_.catalog.input_from_binary(input.to, input.message, schemas_.clients_schema_of(input.message));
}

}  // namespace tandem::gateway
