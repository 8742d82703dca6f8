#include "protocol/compact/cuts.hpp"

#include "protocol/entry.hpp"
#include "protocol/parcel.hpp"
#include "protocol/requests.hpp"

namespace tandem::compact {
namespace {

const char* end_of(ByteView bytes) {
    return bytes.data() + bytes.size();
}

// The start of a process's name, as far as that tells its type.
std::uint64_t type_in(ByteView name) {
    if (name.size() < sizeof(std::uint64_t)) return name.empty() ? 0 : static_cast<std::uint8_t>(name.front());
    constexpr std::uint64_t ones = 0x0101010101010101U;
    const auto start = word_at<std::uint64_t>(name.data());
    const std::uint64_t others = start ^ ('/' * ones);
    const std::uint64_t slashes = (others - ones) & ~others & (ones << 7U);
    return start & (slashes ^ (slashes - 1));
}

std::uint64_t fingerprint_of(ByteView message) {
    return message.size() < sizeof(std::uint32_t) ? 0 : word_at<std::uint32_t>(message.data());
}

}  // namespace

void cut_request(Writer& writer, ByteView payload, std::uint64_t key) {
    writer.cut_varints(payload.data(), family::request, key);
    wire::Reader reader(payload);
    const std::uint64_t tag = reader.varint();
    const auto input =
        tag == wire::tag_of<request::Any, request::Input> ? reader.get<request::Input>() : request::Input{};
    if (!reader.ok() || input.process.empty()) return writer.cut_varints(end_of(payload), family::other, tag);
    writer.cut(end_of(input.process), family::receiver, type_in(input.process));
    // Many inputs share a producer, but each has its own idempotency key.
    writer.cut(end_of(input.process) + sizeof input.producer, family::producer,
               input.seq == 0 ? 0 : static_cast<std::uint64_t>(input.producer));
    const bool has_few_notes = reader.rest().size() <= 2;
    writer.cut(has_few_notes ? end_of(payload) : reader.rest().data(), family::input, fingerprint_of(input.message));
    if (!has_few_notes) writer.cut_varints(end_of(payload), family::notes);
}

void cut_parcel(Writer& writer, ByteView payload, std::uint64_t key) {
    // The first kind of the runtime's letters, and by far the most common.
    struct Letter {
        std::uint64_t tag = 0;
        ByteView to;
        ByteView from;
        ByteView message;
    };
    wire::Reader reader(Parcel::open(payload).letters);
    writer.cut_varints(end_of(payload) - reader.rest().size(), family::parcel, key);
    while (reader.rest().starts_with('\0')) {
        const auto letter = reader.get<Letter>();
        if (!reader.ok()) break;
        // Each piece costs time, so two names make one where they fit.
        if (letter.to.size() + letter.from.size() + 3 > longest_pattern)
            writer.cut(end_of(letter.to), family::addressee, type_in(letter.to));
        writer.cut(end_of(letter.from), family::sender,
                   (type_in(letter.to) * 31 + letter.to.size()) * 31 + type_in(letter.from));
        writer.cut_varints(end_of(letter.message), family::letter, fingerprint_of(letter.message));
    }
    writer.cut(end_of(payload), family::other);
}

void cut_events(Writer& writer, ByteView events) {
    for (wire::Reader reader(events); !reader.done();) {
        wire::read_frame<event::Any>(
            reader, wire::Overloaded{[&](const event::Request& request) {
                                         cut_request(writer, request.payload,
                                                     unsigned{request.origin.box} << 8U | request.origin.lane);
                                     },
                                     [&](const event::Message& message) { cut_parcel(writer, message.payload, 0); },
                                     [&](const auto& /*other*/) { writer.cut(reader.rest().data(), family::other); }});
    }
    writer.cut(end_of(events), family::other);
}

}  // namespace tandem::compact
