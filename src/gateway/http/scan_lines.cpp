#include "gateway/http/scan_lines.hpp"

#include <fmt/format.h>

#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"

namespace tandem::gateway {
namespace {

constexpr std::string_view unknown_module = "this box has not yet heard of a module. Try again";

void append_fields(ByteView object, const std::vector<std::string>& fields, Buffer& out) {
    schema::JsonReader reader(object, object.size());
    std::string_view separator;
    out.append("{");
    reader.object([&](std::string_view key) {
        const auto field = std::ranges::find(fields, key);
        const std::string_view value = reader.skip();
        if (field == fields.end()) return;
        out.append(std::exchange(separator, ","));
        schema::append_json_string(*field, out);
        out.append(":");
        out.append(value);
    });
    out.append("}");
}

}  // namespace

ScanLines::ScanLines(const Catalog& catalog, std::string items, std::string_view reach)
    : items_(std::move(items)), current_(catalog.current()) {
    ByteView stream = items_;
    for (ByteView next = take_item(stream); !next.empty(); next = take_item(stream)) {
        const item::Any item = decode_item(next).value_or(item::Head{});
        if (const auto* state = std::get_if<item::State>(&item)) {
            lines_.push_back({item, catalog.find(state->module)});
        } else if (const auto* mail = std::get_if<item::Mail>(&item); mail == nullptr) {
            problem_ = "a shard's answer is malformed";
        } else if (mail->from.starts_with(reach) && mail->to.starts_with(reach)) {
            lines_.push_back({item, catalog.schema_of(mail->message)});
        }
    }
}

void ScanLines::write(const std::vector<std::string>& fields) {
    for (const auto& [item, schema] : lines_) {
        if (schema == nullptr) problem_ = unknown_module;
        if (problem_) return;
        const auto* state = std::get_if<item::State>(&item);
        value_.clear();
        problem_ =
            state != nullptr ? write_state(*state, *schema, fields) : write_mail(std::get<item::Mail>(item), *schema);
    }
}

schema::Problem ScanLines::write_state(const item::State& state, const schema::Schema& schema,
                                       const std::vector<std::string>& fields) {
    const schema::Process* const type = schema.find_process(state.process.substr(0, state.process.find('/')));
    if (type == nullptr) return std::string(unknown_module);
    if (const schema::Problem problem = schema::value_to_json(schema, type->state, state.state, value_, current_)) {
        return fmt::format("{}: {}", state.process, *problem);
    }
    text_.append(R"({"process":)");
    schema::append_json_string(state.process, text_);
    text_.append(R"(,"state":)");
    fields.empty() ? text_.append(value_.view()) : append_fields(value_.view(), fields, text_);
    text_.append("}\n");
    ++states_;
    return std::nullopt;
}

schema::Problem ScanLines::write_mail(const item::Mail& mail, const schema::Schema& schema) {
    if (const schema::Problem problem = schema::message_to_json(schema, mail.message, value_, current_)) {
        return fmt::format("a message from {} to {}: {}", mail.from, mail.to, *problem);
    }
    text_.append(R"({"from":)");
    schema::append_json_string(mail.from, text_);
    text_.append(R"(,"to":)");
    schema::append_json_string(mail.to, text_);
    text_.append(",");
    text_.append(value_.view().substr(1));  // Its members, and the closing brace.
    text_.append("\n");
    return std::nullopt;
}

}  // namespace tandem::gateway
