#include "gateway/http/key_digests.hpp"

#include <boost/container/small_vector.hpp>

#include "base/protocol_12.hpp"
#include "gateway/http/identity.hpp"
#include "module/schema/json.hpp"

namespace tandem::gateway {
namespace {

using schema::Schema;

// A key is anybody's to guess, so only its owner may repeat it and get the reply. A token's secret is left out, which
// a restored cluster does not share.
std::string holder_of(const Grant& token) {
    return wire::encode(token.owner);
}

// As before `since::portable_keys`.
std::string former_holder_of(const Grant& token) {
    return token.person ? holder_of(token) : holder_of(token) + wire::encode(token.role) + token.prefix;
}

const schema::Message* type_of(const Schema* schema, ByteView message) {
    return schema == nullptr ? nullptr : schema->find_message(schema::fingerprint_in(message));
}

bool has_enums(const Schema& schema, schema::TypeId root) {
    if (schema.enums().empty()) return false;
    boost::container::small_vector<schema::TypeId, 16> reached{root};
    for (std::size_t next = 0; next < reached.size(); ++next) {
        if (schema.enum_of(reached[next]) != nullptr) return true;
        for (const auto& part : schema.type(reached[next]).parts) {
            if (std::ranges::count(reached, part.type) == 0) reached.push_back(part.type);
        }
    }
    return false;
}

// The digests of a message in the field encoding. Each is zero if the message is malformed.
class Spellings {
public:
    Spellings(const Schema& schema, const schema::Message& type, ByteView message)
        : schema_(schema), type_(type), body_(message.substr(sizeof type.fingerprint)) {}

    // With each enumerator's name, and each byte of a text.
    [[nodiscard]] InputDigest exact(std::string_view holder) {
        return digest_unless(value_to_exact_json(schema_, type_.type, body_, fresh_json()), holder);
    }
    // With the numbers that enumerators have in `module`, or else in the message's own schema.
    [[nodiscard]] InputDigest by_numbers(std::string_view holder, const Schema* module = nullptr) {
        return digest_unless(value_to_json(schema_, type_.type, body_, fresh_json(), module), holder);
    }

    // These two are of the JSON that the latest digest was made from.
    [[nodiscard]] InputDigest again(std::string_view holder) const { return digest_unless({}, holder); }
    [[nodiscard]] bool may_have_lost_bytes() const { return json_.view().find("\\ufffd") != std::string_view::npos; }

private:
    Buffer& fresh_json() {
        json_.clear();
        return json_;
    }
    [[nodiscard]] InputDigest digest_unless(const schema::Problem& problem, std::string_view holder) const {
        return problem ? 0 : digests_of_json(type_.name, json_.view(), holder).by_value;
    }

    const Schema& schema_;
    const schema::Message& type_;
    ByteView body_;
    Buffer json_;
};

// A stored digest may have a number that stood for another enumerator then.
bool can_respell_by_numbers(const Services& services) {
    return !services.catalog.has_renumbered_enums();
}

// A library adds a fraction to a large floating-point number, which an integer field then refuses.
bool may_have_marked_number(std::string_view json) {
    constexpr std::size_t fewest_digits = 8;
    for (std::size_t point = json.find('.'); point != std::string_view::npos; point = json.find('.', point + 1)) {
        if (point >= fewest_digits && point - json.find_last_not_of("0123456789", point - 1) > fewest_digits)
            return true;
    }
    return false;
}

// Shards keep the keys of both sides of the upgrade, and a gateway may hear of it later than another.
void note(Services& services, InputDigest portable, JsonDigests former, InputDigest respelt, InputNotes& notes) {
    const bool is_portable = services.calls().speaks(since::portable_keys);
    notes.digest = is_portable ? portable : former.by_value;
    notes.former_digest = is_portable ? former.by_value : former.former != former.by_value ? former.former : portable;
    if (notes.former_digest == notes.digest) notes.former_digest = 0;
    if (is_portable && respelt != portable) notes.respelt_digest = respelt;
}

}  // namespace

// The digest that is stored is of the JSON as it came, so that no deploy changes it.
void note_key_digests(Services& services, const Grant& token, std::string_view message_name, std::string_view json,
                      ByteView encoded, InputNotes& notes) {
    const Schema* const schema = encoded.empty() ? nullptr : services.catalog.schema_of(encoded);
    const schema::Message* const type = type_of(schema, encoded);
    const std::string holder = holder_of(token);
    const InputDigest portable = digests_of_json(message_name, json, holder).by_value;
    InputDigest respelt = 0;
    if (type != nullptr && (has_enums(*schema, type->type) || may_have_marked_number(json))) {
        Spellings spellings(*schema, *type, encoded);
        respelt = spellings.exact(holder);
        if (respelt == portable && can_respell_by_numbers(services)) respelt = spellings.by_numbers(holder);
    }
    note(services, portable, digests_of_json(message_name, json, former_holder_of(token)), respelt, notes);
}

// The digest that is stored has enumerators by name, since another build may number them otherwise.
void note_key_digests(Services& services, const Grant& token, const Schema* schema, ByteView message,
                      InputNotes& notes) {
    const schema::Message* const type = type_of(schema, message);
    const std::string holder = holder_of(token);
    if (type != nullptr) {
        Spellings spellings(*schema, *type, message);
        if (const InputDigest former = spellings.by_numbers(former_holder_of(token)); former != 0) {
            if (spellings.may_have_lost_bytes())
                return note(services, spellings.exact(holder), {former, former}, 0, notes);
            if (!has_enums(*schema, type->type))
                return note(services, spellings.again(holder), {former, former}, 0, notes);
            return note(services, spellings.exact(holder), {former, former},
                        can_respell_by_numbers(services) ? spellings.by_numbers(holder, services.catalog.running()) : 0,
                        notes);
        }
    }
    const InputDigest former = digest_from(hash64(message, hash64(former_holder_of(token))));
    note(services, digest_from(hash64(message, hash64(holder))), {former, former}, 0, notes);
}

}  // namespace tandem::gateway
