#include "tools/kafka/kafka.hpp"

#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "io/config/text_file.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {
namespace {

using ErrorText = std::array<char, 512>;

// One file of settings serves both a reader and a writer, and each would warn of those that are for the other.
void log_from_library(const rd_kafka_t* /*handle*/, int /*level*/, const char* kind, const char* text) {
    if (std::string_view(kind) != "CONFWARN") log("Kafka: {}", text);
}

std::string setting_in(const Config& config, const std::string& name) {
    std::array<char, 64> value{};
    std::size_t size = value.size();
    rd_kafka_conf_get(config.get(), name.c_str(), value.data(), &size);
    return value.data();
}

void apply_settings(const Config& config, const Settings& settings) {
    for (const auto& [name, value] : settings) {
        ErrorText error{};
        const rd_kafka_conf_res_t result =
            rd_kafka_conf_set(config.get(), name.c_str(), value.c_str(), error.data(), error.size());
        if (result == RD_KAFKA_CONF_UNKNOWN)
            throw std::runtime_error(fmt::format("librdkafka has no setting {}", name));
        if (result != RD_KAFKA_CONF_OK) throw std::runtime_error(fmt::format("the setting {}: {}", name, error.data()));
    }
}

}  // namespace

Settings read_settings(const std::string& brokers, const std::filesystem::path& file) {
    Settings settings;
    std::istringstream lines(file.empty() ? "" : read_text_file(file));
    std::size_t number = 0;
    for (std::string line; std::getline(lines, line);) {
        ++number;
        boost::trim(line);
        if (line.empty() || line.starts_with('#')) continue;
        const std::size_t equals = line.find('=');
        if (equals == std::string::npos)
            throw std::runtime_error(fmt::format("line {} of {} is not NAME=VALUE", number, file.string()));
        settings[boost::trim_copy(line.substr(0, equals))] = boost::trim_copy(line.substr(equals + 1));
    }
    settings["bootstrap.servers"] = brokers;
    return settings;
}

Config make_config(const Settings& usual, const Settings& given, const Settings& required) {
    Config config(rd_kafka_conf_new());
    rd_kafka_conf_set_log_cb(config.get(), log_from_library);
    apply_settings(config, usual);
    apply_settings(config, required);
    Settings before;  // As librdkafka spells them. It has several names for some, and several words for a value.
    for (const auto& [name, value] : required) before[name] = setting_in(config, name);
    apply_settings(config, given);
    for (const auto& [name, value] : required) {
        if (setting_in(config, name) != before[name])
            throw std::runtime_error(fmt::format("the setting {} must be {}, or records could be lost", name, value));
    }
    return config;
}

Handle make_handle(rd_kafka_type_t type, Config config) {
    ErrorText error{};
    Handle handle(rd_kafka_new(type, config.get(), error.data(), error.size()));
    if (!handle) throw std::runtime_error(fmt::format("librdkafka cannot start: {}", error.data()));
    std::ignore = config.release();  // The handle has it now.
    return handle;
}

std::string_view key_of(const rd_kafka_message_t& record) {
    return {static_cast<const char*>(record.key), record.key_len};
}

std::string_view value_of(const rd_kafka_message_t& record) {
    return {static_cast<const char*>(record.payload), record.len};
}

Writer::Writer(const Settings& given, const std::string& topic) : topic_name_(topic) {
    // The partitioner is that of Kafka's own clients, so that a key lands where they would put it.
    Config config =
        make_config({{"partitioner", "murmur2_random"}, {"linger.ms", "5"}, {"compression.codec", "lz4"}}, given,
                    {{"enable.idempotence", "true"},
                     {"enable.gapless.guarantee", "true"},
                     {"request.required.acks", "all"},
                     {"message.timeout.ms", "0"},
                     {"delivery.report.only.error", "false"}});
    rd_kafka_conf_set_opaque(config.get(), this);
    rd_kafka_conf_set_dr_msg_cb(config.get(), on_delivery);
    handle_ = make_handle(RD_KAFKA_PRODUCER, std::move(config));
    topic_.reset(rd_kafka_topic_new(handle_.get(), topic.c_str(), nullptr));
    if (!topic_) throw std::runtime_error(fmt::format("{:?} cannot be the name of a topic", topic));
}

bool Writer::write(std::string_view key, std::string_view value, std::span<const Header> headers,
                   const rd_kafka_message_t* original) {
    rd_kafka_headers_t* all = nullptr;
    const bool has_own = original != nullptr && rd_kafka_message_headers(original, &all) == RD_KAFKA_RESP_ERR_NO_ERROR;
    all = has_own ? rd_kafka_headers_copy(all) : rd_kafka_headers_new(headers.size());
    for (const auto& [name, text] : headers)
        rd_kafka_header_add(all, name, -1, text.data(), static_cast<ssize_t>(text.size()));

    std::array<rd_kafka_vu_t, 6> parts{};
    // librdkafka copies the key and the value. NOLINTBEGIN(cppcoreguidelines-pro-type-const-cast)
    parts[0] = {RD_KAFKA_VTYPE_KEY, {.mem = {const_cast<char*>(key.data()), key.size()}}};
    parts[1] = {RD_KAFKA_VTYPE_VALUE, {.mem = {const_cast<char*>(value.data()), value.size()}}};
    // NOLINTEND(cppcoreguidelines-pro-type-const-cast)
    parts[2] = {RD_KAFKA_VTYPE_MSGFLAGS, {.i = RD_KAFKA_MSG_F_COPY}};
    parts[3] = {RD_KAFKA_VTYPE_RKT, {.rkt = topic_.get()}};
    parts[4] = {RD_KAFKA_VTYPE_HEADERS, {.headers = all}};
    parts[5] = {RD_KAFKA_VTYPE_OPAQUE, {.ptr = &is_confirmed_.emplace_back(false)}};
    rd_kafka_error_t* const error = rd_kafka_produceva(handle_.get(), parts.data(), parts.size());
    if (error == nullptr) return true;

    const rd_kafka_resp_err_t code = rd_kafka_error_code(error);
    rd_kafka_error_destroy(error);
    rd_kafka_headers_destroy(all);
    is_confirmed_.pop_back();
    if (code == RD_KAFKA_RESP_ERR__QUEUE_FULL) return false;
    poll(0);  // An earlier record's failure may be the cause.
    throw std::runtime_error(explain(key, code));
}

void Writer::poll(int wait_ms) {
    rd_kafka_poll(handle_.get(), wait_ms);
    for (; !is_confirmed_.empty() && is_confirmed_.front(); is_confirmed_.pop_front()) ++confirmed_;
    if (failure_) throw std::runtime_error(*failure_);
}

void Writer::on_delivery(rd_kafka_t* /*handle*/, const rd_kafka_message_t* record, void* writer) {
    Writer& self = *static_cast<Writer*>(writer);
    *static_cast<bool*>(record->_private) = record->err == RD_KAFKA_RESP_ERR_NO_ERROR;
    if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR && !self.failure_)
        self.failure_ = self.explain(key_of(*record), record->err);
}

std::string Writer::explain(std::string_view key, rd_kafka_resp_err_t error) const {
    return fmt::format("cannot write a record with the key {:?} to {}: {}", key.substr(0, 300), topic_name_,
                       rd_kafka_err2str(error));
}

}  // namespace tandem::kafka
