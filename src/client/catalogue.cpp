#include "client/catalogue.hpp"

#include <fmt/core.h>

#include <algorithm>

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
    const ByteView value = message.substr(schema::fingerprint_size);
    Buffer converted;
    const schema::Problem problem = read_as(wanted, *known->second, sent.type, value, converted);
    if (problem && !read_as_running(wanted, *known->second, sent, value, converted)) throw_mismatch(*problem);
    return std::string(converted.view());
}

std::string Catalogue::convert_state(std::string_view process, const to_client::State& state, const LocalType& wanted) {
    const schema::Schema* const from =
        state.described < described_.size() ? described_[state.described].get() : nullptr;
    const schema::Process* const type =
        from == nullptr ? nullptr : from->find_process(process.substr(0, process.find('/')));
    if (type == nullptr) throw_mismatch(fmt::format("the cluster did not describe the state of {}", process));
    Buffer converted;
    if (const auto problem = read_as(wanted, *from, type->state, state.state, converted)) throw_mismatch(*problem);
    return std::string(converted.view());
}

schema::Problem Catalogue::read_as(const LocalType& wanted, const schema::Schema& from, schema::TypeId type,
                                   ByteView value, Buffer& out) {
    const schema::Schema& local = schema_of(wanted);
    const schema::Message& to = *local.find_message(wanted.fingerprint);
    const auto problem = schema::transcode(from, type, value, local, to.type, out, {.refuses_new_fields = true});
    if (!problem) return std::nullopt;
    return fmt::format("cannot read the cluster's {} as a {}: {}", from.type(type).name, to.name, *problem);
}

// A record or reply can be older than a field, which then has the module's default, as in a state after a deploy.
bool Catalogue::read_as_running(const LocalType& wanted, const schema::Schema& from, const schema::Message& sent,
                                ByteView value, Buffer& out) {
    if (described_.empty()) return false;
    const schema::Schema& running = *described_.back();
    const auto newest = std::ranges::find(running.messages(), sent.name, &schema::Message::name);
    Buffer upgraded;
    return newest != running.messages().end() &&
           !schema::transcode(from, sent.type, value, running, newest->type, upgraded) &&
           !read_as(wanted, running, newest->type, upgraded.view(), out);
}

}  // namespace tandem::client
