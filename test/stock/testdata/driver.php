<?php
// See libraries_test.go.
[, , $host, $port] = $argv;
error_reporting(E_ERROR);
$tls = getenv('AUTHORITY') ? ['cafile' => getenv('AUTHORITY'), 'local_cert' => getenv('CERTIFICATE')] : null;
$client = null;
while ($line = fgets(STDIN)) {
    $args = explode(' ', trim($line));
    $verb = array_shift($args);
    try {
        $client ??= new RedisCluster(null, ["$host:$port"], 20, 20, false, null, $tls);
        if (getenv('REPLICAS')) {
            $client->setOption(RedisCluster::OPT_SLAVE_FAILOVER, RedisCluster::FAILOVER_DISTRIBUTE_SLAVES);
        }
        echo '=' . $client->$verb(...$args) . "\n";
    } catch (Exception $e) {
        echo $e->getMessage(), "\n";
    }
}
