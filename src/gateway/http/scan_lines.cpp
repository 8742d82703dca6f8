#include "gateway/http/scan_lines.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <tandem/asking.hpp>

#include "module/schema/evolution.hpp"
#include "module/schema/json.hpp"
#include "module/schema/walk.hpp"

namespace tandem::gateway {
namespace {

constexpr std::string_view unknown_module = "this box has not yet heard of a module. Try again";
constexpr auto lossless = schema::Conversion::Removed::refused_unless_default;

schema::Problem keep_fields(const schema::Schema& schema, schema::TypeId id, ByteView state,
                            const std::vector<std::string>& names, Buffer& out) {
    const schema::Type& type = schema.type(id);
    schema::Path path(schema::Origin::module);
    return schema::attempt(type.name, path, out, [&] {
        if (names.empty() || type.parts.empty()) return out.append(state);
        schema::Input in(state);
        for (const auto& field : type.parts) {
            const ByteView bytes = skip_value(schema, field.type, schema::Width::compact, in, path);
            std::ranges::count(names, field.name) != 0 ? out.append(bytes) : write_initial(schema, field, out);
        }
    });
}

// These two append a value in the type that the module `to` has for it. They are false if that would take a hook, which
// a gateway cannot run, or would lose data.
bool convert_scanned_state(const schema::Schema& from, const schema::Process& type, ByteView state,
                           const schema::Schema& to, const std::vector<std::string>& wanted, Buffer& out) {
    if (&from == &to) return !keep_fields(to, type.state, state, wanted, out);
    const schema::Process* const later = to.find_process(type.name);
    if (later == nullptr || find_upgrade_hook(from, type.state, to, *later) ||
        check_rollback(from, type, to, *later, {}))
        return false;
    const schema::Type& earlier = from.type(type.state);
    std::vector<std::string> unwanted;
    for (const auto& field : earlier.parts) {
        if (!wanted.empty() && std::ranges::count(wanted, field.name) == 0)
            unwanted.push_back(earlier.name + '.' + field.name);
    }
    return !transcode(from, type.state, state, to, later->state, out, {.removed = lossless, .drops = unwanted});
}

bool convert_scanned_mail(const schema::Schema& from, const item::Mail& mail, const schema::Schema& to, Buffer& out) {
    const std::uint32_t fingerprint = schema::fingerprint_in(mail.message);
    if (to.find_message(fingerprint) != nullptr || fingerprint == fingerprint_of<Undelivered>) {
        out.append(mail.message);
        return true;
    }
    const schema::Process* const receiver = to.find_process(mail.to.substr(0, mail.to.find('/')));
    return receiver != nullptr && !find_message_hook(from, *from.find_message(fingerprint), to, *receiver) &&
           !transcode_message(from, mail.message, to, *receiver, out, {.removed = lossless});
}

}  // namespace

ScanLines::ScanLines(const Catalog& catalog, const schema::Schema* numbering, std::string items, std::string_view reach)
    : items_(std::move(items)), current_(numbering) {
    ByteView stream = items_;
    for (ByteView next = take_item(stream); !next.empty(); next = take_item(stream)) add(catalog, next, reach);
}

void ScanLines::add(const Catalog& catalog, ByteView encoded, std::string_view reach) {
    std::visit(wire::Overloaded{[&](const item::State& state) {
                                    lines_.push_back({state, catalog.find(state.module)});
                                },
                                [&](const item::Fields& fields) { lines_.push_back({fields}); },
                                [&](const item::Mail& mail) {
                                    const bool reaches_sender = mail.from.empty() || mail.from.starts_with(reach);
                                    if (!reaches_sender || !mail.to.starts_with(reach)) return;
                                    lines_.push_back({mail, catalog.schema_of(mail.message)});
                                },
                                [&](const item::Waiting& waiting) {
                                    waiting_.add(waiting.inputs, waiting.process);
                                    const std::size_t place = lines_.size();
                                    if (!waiting.state.empty()) add(catalog, waiting.state, reach);
                                    if (place < lines_.size()) lines_[place].waiting_inputs = waiting.inputs;
                                },
                                [&](const auto& /*of_a_backup*/) { problem_ = "a shard's answer is malformed"; }},
               decode_item(encoded).value_or(item::Head{}));
}

// The count comes first because `tandem export --csv` of 0.6.1 takes the last member beside the state for the name.
void ScanLines::begin_state(ByteView process) {
    text_.append("{");
    if (waiting_in_line_ != 0) text_.append(fmt::format(R"("waiting_inputs":{},)", waiting_in_line_));
    text_.append(R"("process":)");
    schema::append_json_string(process, text_);
}

void ScanLines::write() {
    for (const Line& line : lines_) {
        if (problem_) return;
        value_.clear();
        waiting_in_line_ = line.waiting_inputs;
        problem_ = std::visit([&](const auto& item) { return this->write(item, line.schema); }, line.item);
    }
}

schema::Problem ScanLines::write(const item::State& state, const schema::Schema* schema) {
    const std::string_view type_name = state.process.substr(0, state.process.find('/'));
    const schema::Process* const type = schema == nullptr ? nullptr : schema->find_process(type_name);
    if (type == nullptr) return std::string(unknown_module);
    if (!encoded_fields_ || !convert_scanned_state(*schema, *type, state.state, *current_, *encoded_fields_, value_)) {
        if (const schema::Problem problem = value_to_json(*schema, type->state, state.state, value_, current_))
            return fmt::format("{}: {}", state.process, *problem);
        return write(item::Fields{state.process, value_.view()}, nullptr);
    }
    begin_state(state.process);
    end_with_encoded(value_.view());
    ++states_;
    return std::nullopt;
}

void ScanLines::end_with_encoded(ByteView value) {
    text_.append(R"(,"encoded":")");
    boost::algorithm::hex(value.begin(), value.end(), text_.reserve(2 * value.size()));
    text_.grow(2 * value.size());
    text_.append("\"}\n");
}

schema::Problem ScanLines::write(const item::Fields& fields, const schema::Schema* /*none*/) {
    if (fields.json.empty()) return fmt::format("the state of {} is malformed", fields.process);
    begin_state(fields.process);
    text_.append(R"(,"state":)");
    text_.append(fields.json);
    text_.append("}\n");
    ++states_;
    return std::nullopt;
}

schema::Problem ScanLines::write(const item::Mail& mail, const schema::Schema* schema) {
    if (mail.from.empty() && !keeps_inputs_) return std::nullopt;
    if (schema == nullptr) return std::string(unknown_module);
    text_.append(R"({"from":)");
    schema::append_json_string(mail.from, text_);
    text_.append(R"(,"to":)");
    schema::append_json_string(mail.to, text_);
    if (encoded_fields_ && convert_scanned_mail(*schema, mail, *current_, value_)) {
        end_with_encoded(value_.view());
        return std::nullopt;
    }
    if (const schema::Problem problem = message_to_json(*schema, mail.message, value_, current_)) {
        return fmt::format("a message from {} to {}: {}", mail.from, mail.to, *problem);
    }
    text_.append(",");
    text_.append(value_.view().substr(1));  // Its members, and the closing brace.
    text_.append("\n");
    return std::nullopt;
}

}  // namespace tandem::gateway
