// libcurl, loaded when it is first needed. Nodes run the same program as hosts, and linking it would make each
// of them map and relocate some thirty more libraries.
#pragma once

#include <curl/curl.h>

namespace tandem::gateway {

struct CurlLibrary {
    // Throws std::runtime_error if it is not installed.
    static const CurlLibrary& get();

    decltype(&curl_easy_init) easy_init;
    decltype(&curl_easy_cleanup) easy_cleanup;
    decltype(&curl_easy_reset) easy_reset;
    decltype(&curl_easy_perform) easy_perform;
    decltype(&curl_easy_setopt) easy_setopt;
    decltype(&curl_easy_getinfo) easy_getinfo;
    decltype(&curl_easy_strerror) easy_strerror;
    decltype(&curl_multi_init) multi_init;
    decltype(&curl_multi_cleanup) multi_cleanup;
    decltype(&curl_multi_setopt) multi_setopt;
    decltype(&curl_multi_add_handle) multi_add_handle;
    decltype(&curl_multi_remove_handle) multi_remove_handle;
    decltype(&curl_multi_socket_action) multi_socket_action;
    decltype(&curl_multi_info_read) multi_info_read;
};

}  // namespace tandem::gateway
