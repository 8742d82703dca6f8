#include "io/config/box_config.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <limits>
#include <set>
#include <sstream>

#include "io/config/first_token.hpp"
#include "io/config/keys.hpp"
#include "io/config/text_file.hpp"

namespace tandem {
namespace {

constexpr std::int64_t config_format = 1;
constexpr std::size_t shortest_token = 16;

[[noreturn]] void refuse(const toml::source_region& place, std::string_view problem) {
    throw std::runtime_error(fmt::format("{}:{}: {}", *place.path, place.begin.line, problem));
}

template <typename Number>
Number number_in(const toml::node& node, std::string_view key, std::int64_t least, std::int64_t most) {
    const auto value = node.value_exact<std::int64_t>();
    if (!value || *value < least || *value > most) {
        refuse(node.source(), fmt::format("'{}' must be a whole number from {} to {}", key, least, most));
    }
    return static_cast<Number>(*value);
}

// A table in which every key is known, so that a misspelt setting is never ignored.
class Section {
public:
    Section(const toml::node& node, const std::set<std::string_view>& known) : table_(node.as_table()) {
        if (table_ == nullptr) refuse(node.source(), fmt::format("expected a table of {}", fmt::join(known, ", ")));
        for (const auto& [key, value] : *table_) {
            if (known.contains(key.str())) continue;
            refuse(value.source(), fmt::format("unknown key '{}'; known here: {}", key.str(), fmt::join(known, ", ")));
        }
    }

    [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }

    [[nodiscard]] const toml::node& at(std::string_view key) const {
        const toml::node* node = table_->get(key);
        if (node == nullptr) refuse(table_->source(), fmt::format("'{}' is missing", key));
        return *node;
    }

    [[nodiscard]] std::string text(std::string_view key) const {
        if (!at(key).is_string()) refuse(at(key).source(), fmt::format("'{}' must be text in quotes", key));
        return at(key).as_string()->get();
    }

    [[nodiscard]] const toml::array& list(std::string_view key) const {
        if (!at(key).is_array()) refuse(at(key).source(), fmt::format("'{}' must be a list in brackets", key));
        return *at(key).as_array();
    }

    // An item that is no text is given to `check_item` as an empty one.
    [[nodiscard]] std::vector<std::string> texts(std::string_view key, auto check_item) const {
        std::vector<std::string> items;
        for (const toml::node& item : list(key)) items.push_back(item.value_or(std::string()));
        check(key, [&] { std::ranges::for_each(items, check_item); });
        return items;
    }

    template <typename Number>
    [[nodiscard]] Number number(std::string_view key, std::int64_t least,
                                std::int64_t most = std::numeric_limits<Number>::max()) const {
        return number_in<Number>(at(key), key, least, most);
    }

    // Runs a check that knows nothing of files, and blames the key's line if it throws.
    template <typename Check>
    void check(std::string_view key, Check check) const {
        try {
            check();
        } catch (const std::runtime_error& error) {
            refuse(at(key).source(), error.what());
        }
    }

private:
    const toml::table* table_;
};

void read_cluster(const Section& cluster, BoxConfig& config) {
    const std::string id = cluster.text("id");
    const auto [stop, error] = std::from_chars(id.data(), id.data() + id.size(), config.cluster_id, 16);
    if (error != std::errc{} || stop != id.data() + id.size()) {
        refuse(cluster.at("id").source(), "'id' must be the cluster's 16 hexadecimal digits");
    }
    for (const toml::node& node : cluster.list("boxes")) {
        const Section box(node, {"name", "address", "port", "zone"});
        config.boxes.push_back({box.text("name"), box.text("address"), box.number<std::uint16_t>("port", 1),
                                box.has("zone") ? box.text("zone") : ""});
    }
    // One by one, because a later box may reuse the name or the ports of one that was removed.
    for (const BoxAddress& box : config.boxes) cluster.check("boxes", [&] { check_boxes({box}); });
    config.founders = cluster.number<std::uint16_t>("founders", 1, std::ssize(config.boxes));
    config.lanes = cluster.number<LaneId>("lanes", 1, most_lanes);
    config.shards = cluster.number<std::uint32_t>("shards", config.lanes, most_shards);
    // A file of 0.4.0 has none. It may be written again for a box of 0.5.1, which took it for 1 and allows no more.
    config.spares = cluster.has("spares") ? cluster.number<std::uint8_t>("spares", 0, 3) : 1;
}

void read_secrets(const Section& secrets, BoxConfig& config) {
    config.admin_token = secrets.text("admin_token");
    if (config.admin_token.size() < shortest_token) {
        refuse(secrets.at("admin_token").source(),
               fmt::format("'admin_token' must have at least {} characters", shortest_token));
    }
    if (secrets.has("sealing_key")) config.sealing_key = secrets.text("sealing_key");
    if (config.admin_token.starts_with(hashed_token_mark) && config.sealing_key.empty())
        refuse(secrets.at("admin_token").source(), "'admin_token' can be a hash only beside a 'sealing_key'");
    config.keys = {secrets.text("ca"), secrets.text("certificate"), secrets.text("private_key")};
    secrets.check("certificate", [&] { check_keys(config.keys, config.boxes[config.self]); });
}

SiteEtcdConfig read_etcd(const Section& etcd) {
    const auto text = [&](std::string_view key) { return etcd.has(key) ? etcd.text(key) : ""; };
    if (etcd.list("urls").empty()) refuse(etcd.at("urls").source(), "'urls' must list at least one");
    if (text("user").empty() != text("password").empty())
        refuse(etcd.at("urls").source(), "[etcd] needs both 'user' and 'password', or neither");
    return {etcd.texts("urls", parse_etcd_url),
            {text("ca"), text("certificate"), text("private_key")},
            text("user"),
            text("password")};
}

void read_ports(const Section& top, const std::filesystem::path& folder, BoxConfig& config) {
    if (top.has("listen")) {
        config.listen = top.text("listen");
        if (!is_ip_address(config.listen))
            refuse(top.at("listen").source(), "'listen' must be an IP address, such as 0.0.0.0");
        if (is_loopback(config.boxes[config.self].address) && !is_loopback(config.listen)) {
            refuse(top.at("listen").source(),
                   "a box at a loopback address serves clients without TLS, so 'listen' must be loopback too");
        }
    }
    if (top.has("names")) config.names = top.texts("names", check_host);
    if (!top.has("client_certificate") && !top.has("client_key")) return;
    config.client_certificate = folder / top.text("client_certificate");
    config.client_key = folder / top.text("client_key");
}

void read_box(const Section& top, const std::filesystem::path& folder, BoxConfig& config) {
    const std::string name = top.text("name");
    const auto self = std::ranges::find(config.boxes.rbegin(), config.boxes.rend(), name, &BoxAddress::name);
    if (self == config.boxes.rend()) refuse(top.at("name").source(), fmt::format("'{}' is not in cluster.boxes", name));
    config.self = static_cast<BoxId>(config.boxes.rend() - self - 1);
    config.nodes = top.number<std::uint16_t>("nodes", config.lanes, most_nodes);
    if (top.has("module")) config.module = folder / top.text("module");
    if (top.has("journal_bytes")) {
        config.journal_bytes = top.number<std::uint64_t>("journal_bytes", 1, std::numeric_limits<std::int64_t>::max());
    }
    constexpr std::uint32_t ten_years = 87'660;
    if (top.has("replay_hours")) config.replay_hours = top.number<std::uint32_t>("replay_hours", 0, ten_years);
    if (top.has("memory_bytes")) {
        config.memory_bytes = top.number<std::uint64_t>("memory_bytes", 1, std::numeric_limits<std::int64_t>::max());
    }
    if (top.has("replay_bytes")) {
        config.replay_bytes = top.number<std::uint64_t>("replay_bytes", 0, std::numeric_limits<std::int64_t>::max());
    }
    if (top.has("present_zone")) config.present_zone = top.text("present_zone");
    if (!top.has("cpus")) return;
    for (const toml::node& cpu : top.list("cpus"))
        config.cpus.push_back(number_in<int>(cpu, "cpus", 0, CPU_SETSIZE - 1));
}

toml::table parse_toml(const std::filesystem::path& file) {
    try {
        return toml::parse(read_text_file(file), file.string());
    } catch (const toml::parse_error& error) {
        refuse(error.source(), error.description());
    }
}

std::string in_quotes(const std::string& text) {
    std::ostringstream out;
    out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
    return std::move(out).str();
}

std::string file_setting(std::string_view key, const std::filesystem::path& file, const std::filesystem::path& folder) {
    if (file.empty()) return {};
    // The file is copied to another machine, so a path that was relative must stay so.
    const auto whole = std::filesystem::absolute(file);
    const bool starts_in_folder = std::ranges::mismatch(folder, whole).in1 == folder.end();
    return fmt::format("{} = {}\n", key, in_quotes(starts_in_folder ? whole.lexically_relative(folder) : whole));
}

std::string optional_settings(const BoxConfig& config, const std::filesystem::path& folder) {
    std::string text = fmt::format("journal_bytes = {}\n", config.journal_bytes);
    if (config.replay_hours != BoxConfig{}.replay_hours)
        text += fmt::format("replay_hours = {}\n", config.replay_hours);
    if (config.memory_bytes != 0) text += fmt::format("memory_bytes = {}\n", config.memory_bytes);
    if (config.replay_bytes != BoxConfig{}.replay_bytes)
        text += fmt::format("replay_bytes = {}\n", config.replay_bytes);
    if (!config.cpus.empty()) text += fmt::format("cpus = [{}]\n", fmt::join(config.cpus, ", "));
    if (!config.names.empty()) text += fmt::format("names = [\"{}\"]\n", fmt::join(config.names, "\", \""));
    if (!config.listen.empty()) text += fmt::format("listen = {}\n", in_quotes(config.listen));
    if (config.present_zone) text += fmt::format("present_zone = {}\n", in_quotes(*config.present_zone));
    return text + file_setting("module", config.module, folder) +
           file_setting("client_certificate", config.client_certificate, folder) +
           file_setting("client_key", config.client_key, folder);
}

std::string etcd_section(const SiteEtcdConfig& etcd) {
    if (etcd.urls.empty()) return {};
    const std::string login =
        etcd.user.empty() ? ""
                          : fmt::format("user = {}\npassword = {}\n", in_quotes(etcd.user), in_quotes(etcd.password));
    return fmt::format("\n[etcd]\nurls = [\"{}\"]\nca = {}\ncertificate = {}\nprivate_key = {}\n{}",
                       fmt::join(etcd.urls, "\", \""), in_quotes(etcd.keys.ca), in_quotes(etcd.keys.certificate),
                       in_quotes(etcd.keys.private_key), login);
}

std::filesystem::path folder_of(const std::filesystem::path& file) {
    return std::filesystem::absolute(file).lexically_normal().parent_path();
}

// Written from a template, and not by the library, to keep the order and the comments.
constexpr std::string_view layout = R"(# One box of a Tandem cluster. This file holds the box's keys: keep it private.
format = {format}
name = {name}
nodes = {nodes}
{optional}
# The same on every box. Never edit this part; `tandem box` and `tandem spares` change a running cluster.
[cluster]
id = "{id:016x}"
shards = {shards}
lanes = {lanes}
spares = {spares}
founders = {founders}
boxes = [
{boxes}]

[secrets]
admin_token = {token}
{sealing_key}ca = """
{ca}"""
certificate = """
{certificate}"""
private_key = """
{key}"""
{etcd})";

}  // namespace

BoxConfig load_box_config(const std::filesystem::path& file) {
    const toml::table table = parse_toml(file);
    // Before the keys are checked, since a later format will have keys that this one does not know.
    if (const toml::node* format = table.get("format");
        format != nullptr && format->value_exact<std::int64_t>() != config_format) {
        refuse(format->source(), fmt::format("this version of Tandem reads only format = {}{}", config_format,
                                             format->is_string() ? ", without quotes" : ""));
    }
    const Section top(table, {"format", "name", "nodes", "module", "journal_bytes", "replay_hours", "replay_bytes",
                              "memory_bytes", "cpus", "listen", "client_certificate", "client_key", "names",
                              "present_zone", "cluster", "secrets", "etcd"});
    BoxConfig config;
    read_cluster(Section(top.at("cluster"), {"id", "shards", "lanes", "spares", "founders", "boxes"}), config);
    read_box(top, folder_of(file), config);
    read_ports(top, folder_of(file), config);
    if (top.has("etcd"))
        config.etcd =
            read_etcd(Section(top.at("etcd"), {"urls", "ca", "certificate", "private_key", "user", "password"}));
    read_secrets(Section(top.at("secrets"), {"admin_token", "sealing_key", "ca", "certificate", "private_key"}),
                 config);
    return config;
}

void save_box_config(const BoxConfig& config, const std::filesystem::path& file) {
    std::string boxes;
    for (const BoxAddress& box : config.boxes) {
        boxes +=
            fmt::format("    {{ name = {}, address = {}, port = {}{} }},\n", in_quotes(box.name),
                        in_quotes(box.address), box.port, box.zone.empty() ? "" : ", zone = " + in_quotes(box.zone));
    }
    using fmt::arg;
    os::replace_file(
        file,
        fmt::format(
            layout, arg("format", config_format), arg("name", in_quotes(config.boxes.at(config.self).name)),
            arg("nodes", config.nodes), arg("optional", optional_settings(config, folder_of(file))),
            arg("id", config.cluster_id), arg("shards", config.shards), arg("lanes", config.lanes),
            arg("spares", config.spares), arg("founders", config.founders), arg("boxes", boxes),
            arg("token", in_quotes(config.admin_token)),
            arg("sealing_key",
                config.sealing_key.empty() ? "" : fmt::format("sealing_key = {}\n", in_quotes(config.sealing_key))),
            arg("ca", config.keys.ca), arg("certificate", config.keys.certificate), arg("key", config.keys.private_key),
            arg("etcd", etcd_section(config.etcd))));
}

}  // namespace tandem
