%% A packet gateway on Erlang's own Diameter stack, which shares no code with ours.
%%
%%     escript network.erl PORT SUBSCRIBER...
%%
%% Each subscriber keeps one long session of data and voice going, with short sessions and messages
%% between its reports, until a file named "stop" appears. Any answer that the stack finds fault with,
%% or that is not the expected one, ends the program. It prints the name of each server when that
%% first answers, and at the end what each subscriber has used.
-module(network).
-mode(compile).
-export([main/1, peer_up/3, peer_down/3, pick_peer/4, prepare_request/3, prepare_retransmit/3,
         handle_answer/4, handle_error/4, handle_request/3]).
-include_lib("diameter/include/diameter.hrl").

-define(HOST, "pgw.lanterna.example").
-define(REALM, "lanterna.example").

main([Port | Subscribers]) ->
    [load_dictionary(D) || D <- ["rfc4005_nas", "rfc4006_cc"]],
    ets:new(servers, [named_table, public]),
    connect(list_to_integer(Port)),
    Workers = [spawn_monitor(fun() -> subscriber(S) end) || S <- Subscribers],
    [receive {'DOWN', Ref, _, _, Reason} -> normal = Reason end || {_, Ref} <- Workers],
    ok = diameter:stop_service(gy).

%% The dictionaries are the examples that come with Erlang.
load_dictionary(Name) ->
    Path = filename:join([code:lib_dir(diameter), "examples", "dict", Name ++ ".dia"]),
    {ok, [Forms]} = diameter_make:codec(Path, [forms, return, {inherits, "common/diameter_gen_base_rfc6733"}]),
    {ok, Module, Code} = compile:forms(Forms, []),
    {module, _} = code:load_binary(Module, Path, Code).

connect(Port) ->
    ok = diameter:start(),
    ok = diameter:start_service(gy, [
        {'Origin-Host', ?HOST}, {'Origin-Realm', ?REALM}, {'Vendor-Id', 0}, {'Product-Name', "network.erl"},
        {'Auth-Application-Id', [4]}, {decode_format, map}, {string_decode, false},
        {application, [{alias, base}, {dictionary, diameter_gen_base_rfc6733}, {module, ?MODULE}]},
        {application, [{alias, cc}, {dictionary, rfc4006_cc}, {module, ?MODULE}, {answer_errors, callback}]}]),
    true = diameter:subscribe(gy),
    {ok, _} = diameter:add_transport(gy, {connect, [{transport_config, [{raddr, {127, 0, 0, 1}}, {rport, Port}]}]}),
    receive #diameter_event{info = Up} when element(1, Up) == up -> ok after 120000 -> error(no_peer) end.

subscriber(S) ->
    Long = diameter:session_id(?HOST),
    granted(ask(S, Long, 1, 0, [data(0), voice(0)])),
    Rounds = rounds(S, Long, 1),
    #{'Result-Code' := 2001} = ask(S, Long, 3, Rounds + 1, []),
    %% A round uses 1,001 octets in the long session and 1 in a short one, and the account rounds up once.
    Kilobytes = (Rounds * 1002 + 999) div 1000,
    io:format("~s used ~b ~b ~b~n", [S, Rounds * 3, Rounds, Kilobytes]).

rounds(S, Long, N) ->
    Last = filelib:is_file("stop"),
    granted(ask(S, Long, 2, N, [data(1001), voice(3)])),
    Short = diameter:session_id(?HOST),
    granted(ask(S, Short, 1, 0, [data(0)])),
    #{'Result-Code' := 2001} = ask(S, Short, 3, 1, [maps:remove('Requested-Service-Unit', data(1))]),
    #{'Result-Code' := 2001} = ask(S, diameter:session_id(?HOST), 4, 0, [#{'Requested-Service-Unit' => [#{'CC-Service-Specific-Units' => [1]}]}]),
    case Last of
        true -> N;
        false -> timer:sleep(10), rounds(S, Long, N + 1)
    end.

data(Used) -> service(1, #{'CC-Total-Octets' => [1000000]}, #{'CC-Input-Octets' => [Used div 2], 'CC-Output-Octets' => [Used - Used div 2]}).
voice(Used) -> service(100, #{'CC-Time' => [30]}, #{'CC-Time' => [Used]}).

service(Group, Requested, Used) ->
    #{'Rating-Group' => [Group], 'Requested-Service-Unit' => [Requested], 'Used-Service-Unit' => [Used]}.

granted(#{'Result-Code' := 2001, 'Multiple-Services-Credit-Control' := [_ | _] = Grants}) ->
    [case Grant of
         #{'Rating-Group' := [1], 'Granted-Service-Unit' := [#{'CC-Total-Octets' := [1000000]}]} -> ok;
         #{'Rating-Group' := [100], 'Granted-Service-Unit' := [#{'CC-Time' := [30]}]} -> ok
     end || Grant <- Grants],
    [#{'Result-Code' := [2001], 'Validity-Time' := [150]} = Grant || Grant <- Grants].

ask(Subscriber, Session, Type, Number, Services) ->
    Request = #{
        'Session-Id' => Session, 'Origin-Host' => ?HOST, 'Origin-Realm' => ?REALM, 'Destination-Realm' => ?REALM,
        'Auth-Application-Id' => 4, 'Service-Context-Id' => "32251@3gpp.org", 'CC-Request-Type' => Type, 'CC-Request-Number' => Number,
        'Subscription-Id' => [#{'Subscription-Id-Type' => 0, 'Subscription-Id-Data' => Subscriber}],
        'Event-Timestamp' => [calendar:universal_time()], 'Multiple-Services-Credit-Control' => Services},
    {[], ['CCA' | #{'Origin-Host' := Server, 'CC-Request-Number' := Number} = Answer]} = diameter:call(gy, cc, ['CCR' | Request], [{timeout, 120000}]),
    ets:insert_new(servers, {Server}) andalso io:format("served by ~s~n", [Server]),
    Answer.

peer_up(_, _, State) -> State.
peer_down(_, _, State) -> State.
pick_peer([Peer | _], _, _, _) -> {ok, Peer}.
prepare_request(Packet, _, _) -> {send, Packet}.
prepare_retransmit(Packet, _, _) -> {send, Packet}.
handle_answer(#diameter_packet{errors = Errors, msg = Answer}, _, _, _) -> {Errors, Answer}.
handle_error(Reason, _, _, _) -> {error, Reason}.
handle_request(_, _, _) -> {answer_message, 3001}.
