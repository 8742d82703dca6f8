#include "client/catalogue.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "module/schema/declared_fields.hpp"
#include "module/schema/evolution.hpp"

namespace tandem::client {
namespace {

[[noreturn]] void throw_mismatch(const std::string& why) {
    throw ClientError(why, ClientError::Kind::mismatch);
}

}  // namespace

const schema::Schema& Catalogue::schema_of(const LocalType& type) {
    const auto known = local_.find(type.fingerprint);
    return known != local_.end() ? known->second : local_.emplace(type.fingerprint, type.describe()).first->second;
}

void Catalogue::use(const LocalType& type, Outbox* outbox) {
    if (sent_.contains(type.fingerprint)) return;
    const ByteView description = sent_[type.fingerprint] = schema_of(type).encoded();
    if (outbox != nullptr) outbox->put(from_client::Describe{description});
}

void Catalogue::attach(Outbox& outbox) {
    described_.clear();
    for (const auto& [fingerprint, description] : sent_) outbox.put(from_client::Describe{description});
}

void Catalogue::learn(ByteView description) {
    const auto& learned = described_.emplace_back(std::make_shared<const schema::Schema>(description));
    for (const schema::Message& message : learned->messages()) remote_.try_emplace(message.fingerprint, learned);
}

std::string_view Catalogue::type_name(ByteView message) const {
    const auto known = remote_.find(schema::fingerprint_in(message));
    if (known == remote_.end()) return {};
    return known->second->find_message(known->first)->name;
}

std::string Catalogue::convert(ByteView message, const LocalType& wanted) {
    const auto known = remote_.find(schema::fingerprint_in(message));
    if (known == remote_.end()) throw_mismatch("there is no message, or the cluster did not describe its type");
    const schema::Message& sent = *known->second->find_message(known->first);
    // A record or reply can be older than a field, which then has its default, as in a state after a deploy.
    const schema::Problem problem = check_fields(*known->second, sent.type, wanted);
    if (problem && !running_module_has_fields(wanted, sent.name)) throw_mismatch(*problem);
    return transcode(*known->second, sent.type, message.substr(schema::fingerprint_size), wanted);
}

std::string Catalogue::convert_state(std::string_view process, const to_client::State& state, const LocalType& wanted) {
    const schema::Schema* const from =
        state.described < described_.size() ? described_[state.described].get() : nullptr;
    const schema::Process* const type =
        from == nullptr ? nullptr : from->find_process(process.substr(0, process.find('/')));
    if (type == nullptr) throw_mismatch(fmt::format("the cluster did not describe the state of {}", process));
    if (const auto problem = check_fields(*from, type->state, wanted)) throw_mismatch(*problem);
    return transcode(*from, type->state, state.state, wanted);
}

schema::Problem Catalogue::check_fields(const schema::Schema& from, schema::TypeId type, const LocalType& wanted) {
    const schema::Schema& local = schema_of(wanted);
    return schema::check_declared_fields(local, local.find_message(wanted.fingerprint)->type, from, type);
}

bool Catalogue::running_module_has_fields(const LocalType& wanted, std::string_view name) {
    if (described_.empty()) return false;
    const schema::Schema& running = *described_.back();
    return std::ranges::any_of(running.messages(), [&](const schema::Message& message) {
        return message.name == name && !check_fields(running, message.type, wanted);
    });
}

std::string Catalogue::transcode(const schema::Schema& from, schema::TypeId type, ByteView value,
                                 const LocalType& wanted) {
    const schema::Schema& local = schema_of(wanted);
    const schema::Message& to = *local.find_message(wanted.fingerprint);
    Buffer converted;
    if (const auto problem = schema::transcode(from, type, value, local, to.type, converted)) {
        throw_mismatch(
            fmt::format("cannot read the cluster's {} as a {}: {}", from.type(type).name, to.name, *problem));
    }
    return std::string(converted.view());
}

}  // namespace tandem::client
