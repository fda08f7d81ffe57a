package dev.tiller.spring;

import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.factory.config.SmartInstantiationAwareBeanPostProcessor;
import org.springframework.util.ReflectionUtils;

/**
 * Prepares the retried methods of any bean to which a listener may pass its transaction. It has no
 * order, so it follows the post-processors that create proxies.
 */
final class RetryRollbackPostProcessor implements SmartInstantiationAwareBeanPostProcessor {
  /** A bean in a dependency cycle gets its proxy here, and has none after its initialization. */
  @Override
  public Object getEarlyBeanReference(Object bean, String beanName) {
    return postProcessAfterInitialization(bean, beanName);
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof Advised) {
      Class<?> targetClass = AopProxyUtils.ultimateTargetClass(bean);
      ReflectionUtils.doWithMethods(
          targetClass,
          method -> ListenerProxies.addRollbacks(bean, method),
          method ->
              ListenerProxies.hasTransaction(method)
                  && ListenerProxies.hasRetryAnnotation(method, targetClass));
    }
    return bean;
  }
}
