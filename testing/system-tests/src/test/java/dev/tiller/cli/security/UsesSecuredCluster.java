package dev.tiller.cli.security;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Injects the {@link SecuredCluster} into a test class, which has exclusive use of it. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(SecuredCluster.Resolver.class)
@ResourceLock("secured-cluster")
public @interface UsesSecuredCluster {}
