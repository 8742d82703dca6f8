#include "runtime/outside/call_keys.hpp"

#include <fmt/format.h>

#include "module/schema/call_names.hpp"
#include "module/schema/comparison.hpp"
#include "module/schema/field.hpp"

namespace tandem::runtime {
namespace {

using NameForm = CallKeyBasis::NameForm;
using schema::NameType;

// Each has a count of its own. 0.6.0 took an optional that holds an empty string for a name, and did not count such a
// call. To count it with the others would shift their keys in a restore of a backup from before the upgrade.
enum class Unnamed : std::uint64_t { by_zero_bytes = 0x63616C6C73U, by_wrapped_blank = 0x626C616E6B73U };

ProducerId counter_of(std::string_view service, Unnamed kind) {
    return ProducerId{hash64(service, static_cast<std::uint64_t>(kind))};
}

CallKey key_from(const auto&... parts) {
    Buffer identity;
    wire::put(identity, parts...);
    const XXH128_hash_t hash = XXH3_128bits(identity.data(), identity.size());
    return {wire::Fixed64{hash.high64}, wire::Fixed64{hash.low64}};
}

std::optional<NameType> name_type_in(Programs& programs, const NameForm& form) {
    const schema::Schema& schema = programs.described(form.module).schema();
    const schema::Message* const request = schema.find_message(form.fingerprint);
    const std::optional<schema::TypeId> id = request == nullptr ? std::nullopt : type_of_call_name(schema, *request);
    return id ? std::optional(NameType{&schema, *id}) : std::nullopt;
}

// A name is hashed in the oldest type that can hold it, which is the one in which it could first have been given.
CallKey key_of_name(Turn& turn, const Process& asker, ByteView to, ByteView request, schema::FieldValue name) {
    const schema::Schema& schema = asker.instance.type().program->schema();
    const schema::Message& present = *schema.find_message(schema::fingerprint_in(request));
    if (type_of_call_name(schema, present) != name.type) return key_from(asker.name(), to, name.bytes);
    NameType type{&schema, name.type};
    std::string bytes(name.bytes);
    std::vector<NameType> too_narrow;
    for (const NameForm& form : turn.shard.call_keys.name_forms) {
        if (form.service != service_of(to) || form.request != present.name) continue;
        const std::optional<NameType> earlier = name_type_in(turn.workspace.programs, form);
        if (!earlier) continue;
        if (std::optional<std::string> fitted = name_as(*earlier, type, bytes)) {
            type = *earlier;
            bytes = std::move(*fitted);
            break;
        }
        too_narrow.push_back(*earlier);
    }
    // The same bytes may be another name in an older type, as when a new enumerator takes the number of an old one.
    const auto lookalikes = static_cast<std::uint64_t>(
        std::ranges::count_if(too_narrow, [&](NameType earlier) { return name_as(type, earlier, bytes).has_value(); }));
    return lookalikes == 0 ? key_from(asker.name(), to, bytes) : key_from(asker.name(), to, bytes, lookalikes);
}

}  // namespace

// A restored process that makes again what it had made after the backup's cut should come to the same key. Only a name
// that the author gives makes that certain. Otherwise the key follows from how many calls the process has made, which
// is kept as a producer's number is, and so outlasts an exit.
CallKey next_key(Turn& turn, Process& asker, std::string_view salted, TimerKey timer, ByteView to, ByteView request) {
    const schema::Schema& schema = asker.instance.type().program->schema();
    Unnamed kind = Unnamed::by_zero_bytes;
    for (const std::string_view field : schema::fields_that_name_calls) {
        const std::optional<schema::FieldValue> name = field_of_message(schema, request, field);
        if (!name || name->bytes.find_first_not_of('\0') == ByteView::npos) continue;
        if (!holds_nothing(schema, *name)) return key_of_name(turn, asker, to, request, *name);
        kind = Unnamed::by_wrapped_blank;
    }
    const ProducerId counter = counter_of(service_of(to), kind);
    asker.producers.advance(counter, /*digest=*/1);
    const std::uint64_t count = asker.producers.numbering(counter).seq;
    turn.workspace.transcriber.pass(turn, asker, line::CallCount{counter, count});
    if (count == 1) {
        const std::string_view which = kind == Unnamed::by_zero_bytes ? "" : " with blank names";
        turn.shard.producer_names.add(counter, fmt::format("calls to {}{}", service_of(to), which));
    }
    // Until the shard has its salt, the timer's random id keeps the key apart from those of other clusters.
    const std::uint64_t stand_in = salted == call_queue_prefix ? timer.id : 0;
    return key_from(salted, stand_in, asker.name(), count, to, request);
}

bool counts_calls_to(std::string_view service, ProducerId producer) {
    return producer == counter_of(service, Unnamed::by_zero_bytes) ||
           producer == counter_of(service, Unnamed::by_wrapped_blank);
}

void keep_forms_of_names(Turn& turn, const Program& next) {
    ShardState& shard = turn.shard;
    if (shard.program == nullptr) return;
    const schema::Schema& running = shard.program->schema();
    std::vector<NameForm>& forms = shard.call_keys.name_forms;
    const auto forms_of = [&](const schema::Service& service) {
        std::vector<NameForm> its;
        std::ranges::copy_if(forms, std::back_inserter(its), [&](const NameForm& form) {
            return form.service == service.name && form.request == service.request.name;
        });
        return its;
    };
    for (const schema::Service& service : running.services()) {
        const std::optional<schema::TypeId> type = type_of_call_name(running, service.request);
        const auto is_its_type = [&](const NameForm& form) {
            const std::optional<NameType> known = name_type_in(turn.workspace.programs, form);
            return known && identical(*known->schema, known->id, running, *type);
        };
        if (type && std::ranges::none_of(forms_of(service), is_its_type))
            forms.push_back({service.name, service.request.name, shard.program->hash(), service.request.fingerprint});
    }
    for (const schema::Service& later : next.schema().services()) {
        if (!forms_of(later).empty()) continue;
        for (const schema::Service* const earlier : forerunners_of(later, running, next.schema())) {
            for (NameForm& form : forms_of(*earlier)) {
                form.request = later.request.name;
                forms.push_back(std::move(form));
            }
        }
    }
}

bool restore_call_keys(Turn& turn, const CallKeyBasis& saved) {
    ShardState& shard = turn.shard;
    const auto has_run = [&](const NameForm& form) { return std::ranges::count(shard.ran, form.module) != 0; };
    if (!std::ranges::all_of(saved.name_forms, has_run)) return false;
    shard.call_keys = saved;
    return true;
}

}  // namespace tandem::runtime
