#include "gateway/catalog.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <tandem/tandem.hpp>

#include "gateway/dispatch/deployer.hpp"
#include "gateway/http/text.hpp"
#include "gateway/limits.hpp"
#include "gateway/refusal.hpp"
#include "module/schema/evolution.hpp"
#include "module/schema/json.hpp"

namespace tandem::gateway {
namespace {

using schema::Problem;
using schema::Process;
using schema::Schema;

void check_size(std::size_t bytes) {
    if (bytes <= limits::message_bytes) return;
    throw Refusal(fmt::format("a message may have {} bytes, and this has {}", limits::message_bytes, bytes),
                  Status::payload_too_large);
}

// These can wait as mail though no module has a handler for them.
const Schema& runtimes_schema() {
    static const Schema schema([] {
        detail::Describer describer;
        describer.message<Undelivered>();
        describer.message<Exited>();
        return encode_value(describer.module());
    }());
    return schema;
}

bool gives_a_number_another_name(const Schema& one, const Schema& other) {
    for (const schema::Enum& own : one.enums()) {
        for (const schema::Enum& namesake : other.enums()) {
            if (namesake.name != own.name) continue;
            const auto is_displaced = [&](const description::Enumerator& each) {
                return std::ranges::count(namesake.enumerators, each) == 0 &&
                       std::ranges::count(namesake.enumerators, each.number, &description::Enumerator::number) != 0;
            };
            if (std::ranges::any_of(own.enumerators, is_displaced)) return true;
        }
    }
    return false;
}

}  // namespace

void Catalog::add_lacking() {
    std::erase_if(lacking_, [&](const std::string& name) {
        const ModuleHash hash = hash_of_module(name);
        if (find(hash) != nullptr) return true;
        const std::optional<std::string> description = source_(name);
        if (!description) return false;
        last_record_json_.clear();
        const Schema& added = *known_.emplace_back(Known{hash, schema::shared_schema(*description)}).schema;
        for (const schema::Message& message : added.messages()) by_fingerprint_[message.fingerprint] = &added;
        for (const Known& known : known_) has_renumbered_enums_ |= gives_a_number_another_name(*known.schema, added);
        return true;
    });
    choose_running();
}

void Catalog::set_modules(const Modules& modules, Source source) {
    source_ = std::move(source);
    lacking_ = modules.known;
    add_lacking();
    last_record_json_.clear();
    current_hash_ = hash_of_module(modules.current);
    deploying_hash_ = hash_of_module(modules.deploying);
    if (find(current_hash_) == nullptr) std::swap(current_hash_, deploying_hash_);
    current_ = find(current_hash_);
    deploying_ = find(deploying_hash_);
    deploy_began_ = modules.began;
    choose_running();
}

void Catalog::set_map_version(std::uint64_t version) {
    map_version_ = version;
    choose_running();
}

void Catalog::note_switch(const answer::Switched& switched) {
    if (switched.version <= latest_switch_.version) return;
    latest_switch_ = switched;
    choose_running();
}

// The shard's word counts until the map shows the end of its deploy.
void Catalog::choose_running() {
    const auto [module, version] = latest_switch_;
    const bool is_ahead = version > map_version_ || (version >= deploy_began_ && module == deploying_hash_);
    running_ = is_ahead && module != ModuleHash{} ? find(module) : current_;
    last_record_json_.clear();
}

const Schema* Catalog::find(ModuleHash module) const {
    const auto found = std::ranges::find(known_, module, &Known::hash);
    return found == known_.end() ? nullptr : found->schema.get();
}

const Schema* Catalog::schema_of(std::uint32_t fingerprint) const {
    const auto found = by_fingerprint_.find(fingerprint);
    if (found != by_fingerprint_.end()) return found->second;
    return runtimes_schema().find_message(fingerprint) == nullptr ? nullptr : &runtimes_schema();
}

bool Catalog::can_describe(ByteView message) const {
    const Schema* const schema = schema_of(message);
    const bool lacks_running =
        running_ == nullptr && latest_switch_.module != ModuleHash{} && find(latest_switch_.module) == nullptr;
    return schema != nullptr && (!lacks_running || schema->enums().empty());
}

std::optional<Catalog::Reader> Catalog::find_unchecked_reader(std::span<const ModuleHash> checked) const {
    const auto is_unchecked = [&](ModuleHash module) { return std::ranges::count(checked, module) == 0; };
    if (current_ != nullptr && is_unchecked(current_hash_)) return Reader{current_hash_};
    if (deploying_ != nullptr && is_unchecked(deploying_hash_)) return Reader{deploying_hash_, true};
    return std::nullopt;
}

// During a deploy the input's shard may run either module, so each of them reads the input, and the shard chooses.
// `convert` leaves its buffer empty if the original is the message to log.
template <class Convert>
ByteView Catalog::convert_input(std::string_view process, ByteView original, Convert convert) {
    const std::string_view type_name = checked_type_of(process);
    read_by_ = current_hash_;
    alternative_ = {};
    if (current_ == nullptr) throw UnfitInput(no_code_yet);
    const auto attempt = [&](const Schema& schema, Buffer& out) -> Problem {
        out.clear();
        const Process* receiver = schema.find_process(type_name);
        if (receiver == nullptr) return schema::explain_unknown_process(schema, type_name);
        return convert(schema, *receiver, out);
    };
    const auto message_in = [&](const Buffer& out) {
        check_size(out.size());
        return out.empty() ? original : out.view();
    };
    const Problem problem = attempt(*current_, converted_);
    if (deploying_ != nullptr) {
        problem_for_deploy_ = attempt(*deploying_, converted_for_deploy_);
        if (problem_for_deploy_) {
            alternative_ = {deploying_hash_, {}, *problem_for_deploy_};
        } else if (const ByteView message = message_in(converted_for_deploy_); problem) {
            read_by_ = deploying_hash_;  // It waits for its shard's switch.
            return message;
        } else {
            alternative_ = {deploying_hash_, message == message_in(converted_) ? ByteView() : message};
        }
    }
    if (!problem) return message_in(converted_);
    const auto accepts = [&](const Known& known) {
        return known.schema.get() != current_ && !attempt(*known.schema, converted_);
    };
    if (std::ranges::any_of(known_, accepts)) throw OutdatedInput(*problem);
    throw UnfitInput(*problem);
}

void Catalog::note_modules(InputNotes& notes) const {
    notes.read_by = read_by_;
    notes.alternative = alternative_;
}

// A box names no caller until it has heard of the upgrade. None of the modules that it knows by then reads the caller,
// but the shard may already run one that does.
void Catalog::note_modules_for_unconverted(InputNotes& notes) const {
    if (notes.caller.empty()) note_modules(notes);
}

ByteView Catalog::input_from_json(std::string_view process, std::string_view message_name, std::string_view json,
                                  schema::Handling handling) {
    check_size(json.size());
    return convert_input(process, {}, [&](const Schema& schema, const Process& receiver, Buffer& out) -> Problem {
        const schema::Message* message = schema::find_accepted(receiver, message_name);
        if (message == nullptr) return schema::explain_unaccepted(schema, receiver, message_name);
        if (Problem problem = schema::check_not_internal(schema, receiver, *message)) return problem;
        return schema::message_from_json(schema, *message, json, out, handling);
    });
}

ByteView Catalog::input_from_binary(std::string_view process, ByteView message, const Schema* senders) {
    check_size(message.size());
    return convert_input(process, message, [&](const Schema& schema, const Process& receiver, Buffer& out) -> Problem {
        const std::uint32_t fingerprint = schema::fingerprint_in(message);
        // One of the module's own types is never taken for another of the same name.
        if (senders == nullptr || schema.find_message(fingerprint) != nullptr) {
            return schema::validate_input(schema, receiver, message);
        }
        constexpr schema::Conversion as_over_http{.removed = schema::Conversion::Removed::refused,
                                                  .origin = schema::Origin::client,
                                                  .most_bytes = limits::message_bytes};
        if (Problem problem = schema::transcode_message(*senders, message, schema, receiver, out, as_over_http))
            return problem;
        return schema::validate_input(schema, receiver, out.view());
    });
}

// A message that only the module being deployed has comes from a shard that has switched, and the deploy may be over.
const Schema* Catalog::numbering_for(ByteView message) const {
    if (deploying_ == nullptr || running_ != current_) return running_;
    const std::uint32_t fingerprint = schema::fingerprint_in(message);
    const bool is_new =
        current_->find_message(fingerprint) == nullptr && deploying_->find_message(fingerprint) != nullptr;
    return is_new ? deploying_ : current_;
}

void Catalog::append_json(ByteView message, Buffer& out) const {
    append_shown(message, /*names_enumerators=*/false, out);
}

void Catalog::append_json_with_names(ByteView message, Buffer& out) const {
    append_shown(message, /*names_enumerators=*/true, out);
}

void Catalog::append_shown(ByteView message, bool names_enumerators, Buffer& out) const {
    const Schema* schema = schema_of(message);
    const Problem problem = schema == nullptr ? Problem("no deployed module describes this message")
                            : names_enumerators
                                ? schema::message_with_names(*schema, message, out)
                                : schema::message_to_json(*schema, message, out, numbering_for(message));
    if (problem) out.append(fmt::format(R"({{"type":null,"body":null,"detail":{}}})", json_string(*problem)));
}

void Catalog::append_encoded(ByteView message, Buffer& out) const {
    out.append(R"({"encoded":")");
    boost::algorithm::hex_lower(message, out.reserve(2 * message.size()));
    out.grow(2 * message.size());
    // Modules with the same types share a schema, and any of their names will do.
    const Schema* const shown_for = numbering_for(message);
    const auto known = std::ranges::find(known_, shown_for, [](const Known& one) { return one.schema.get(); });
    if (known != known_.end()) {
        out.append(R"(","module":")");
        out.append(name_of_module(known->hash));
    }
    out.append(R"("})");
}

// A record goes to all its readers in a row, so remembering one saves all but the first conversion.
void Catalog::append_record_json(ByteView record, Buffer& out) {
    if (record != last_record_.view() || last_record_json_.empty()) {
        last_record_.clear();
        last_record_.append(record);
        last_record_json_.clear();
        append_json(record, last_record_json_);
    }
    out.append(last_record_json_.view());
}

void Catalog::append_reply(ByteView reply, Buffer& out) const {
    const Schema* schema = reply.empty() ? nullptr : schema_of(reply);
    if (schema == nullptr) return;
    const schema::Message& type = *schema->find_message(schema::fingerprint_in(reply));
    out.append(R"(,"reply":)");
    if (schema::value_to_json(*schema, type.type, reply.substr(schema::fingerprint_size), out, numbering_for(reply)))
        out.append("null");
    out.append(R"(,"reply_type":)");
    schema::append_json_string(type.name, out);
}

}  // namespace tandem::gateway
